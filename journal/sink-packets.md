# The packets of a sink

## Problem

[Separate machines](sink-exclusion.md#separate-machines-again) spend about 42 µs on a packet, so a host handles 400 per tick. In the simulator at that cost, the tour rig blanked half of its surface ticks.

Counts per tick on one sink showed a sequence, in which each step causes the next:

1. Once the hold deadline had passed, every part of a burst was pushed at once: up to 5 pushes to 32 players in a tick, and 170 holds.
2. The arbiter's and the witness's queues, which also have about 120 probes and updates of other sinks per tick, reached 20 ms.
3. A late release was announced and repaired to both players of every surface, who rendered again: 146 records instead of 64, and 69 requests for more.
4. The sink was excluded, and its partner sent twice as much.

## Result

Simulator, 6 seeds; before and after the changes on this page together with the leader's pacing. *Noise* is 30 stalls a second on voters and sinks and 10 on players, [as before](sink-exclusion.md#each-change).
48 surfaces have 4 sinks, and 200 cues/s with two bursts of 200 a second for 4 s. 128 have 8 sinks and run for 2 s; the tour load is 1,400 cues/s with bursts of 512.

| Rig and load | µs | Blank surface ticks | Worst cue, ms | On time, % | Busiest sink, packets/s |
| --- | --- | --- | --- | --- | --- |
| 48 | 42 | 17; 0 | 167; 67 | 87; 92 | 15,400; 13,800 |
| 48, noise | 42 | 315; 206 | 209; 172 | 61; 59 | 15,200; 13,000 |
| 128, 200 cues/s | 42 | 6,578; 0 | 630; 194 | 14; 89 | 18,700; 17,200 |
| 128, tour | 42 | 51,375; 17 | 1,050; 266 | 1; 18 | 21,500; 17,900 |
| 48 | 20 | 0; 0 | 50; 52 | 100; 99.2 | 20,300; 16,700 |
| 48, noise | 20 | 147; 147 | 99; 92 | 92; 92 | 19,200; 15,400 |
| 128, tour | 20 | 0; 0 | 51; 54 | 96.9; 99.6 | 27,300; 21,700 |

The tour at 42 µs had 23,339 cues without an acknowledgement before, and has none. Under noise, most of the remaining blanks are ticks on which neither sink of a pair ran.

## Each change by itself

42 µs, 8 seeds, with pacing. One bad seed dominates a sum, so only large differences count. At 48 surfaces with noise, no change by itself moved the blanks (149 to 221) or the share on time (59 to 68%) beyond that scatter.

| Without | Tour: blank surface ticks | Not acknowledged | Worst, ms | 48 with noise: busiest sink, packets/s |
| --- | --- | --- | --- | --- |
| Nothing | 0 | 0 | 383 | 13,070 |
| Holds only to the sink without a role | 606 | 240 | 1,050 | 14,430 |
| The gap after a push | 230 | 900 | 889 | 13,040 |
| Repairs only of surfaces without a good record | 225 | 105 | 965 | 13,060 |
| No late announcement while in doubt | 50 | 21 | 344 | 12,940 |
| A push that is due by the advanced cutoff | 46 | 25 | 253 | |
| Small pushes only to the surfaces that must hold | 32 | 10 | 658 | 13,220 |

Without pacing, the last one saves 1,000 packets a second at 48 surfaces.

## What failed

| Option | Result |
| --- | --- |
| Early pushes and both players' holds, within the old budget of pushes | 1,749 blanks at 48 surfaces without noise. The budget counted the push, but each one also brings two holds. |
| A token bucket of the host's time | It needed the gap as well, and the gap suffices. |
| Constraining a sink after one missed cutoff | The tour at 20 µs fell from 97 to 89% on time. |
| Constraining it by the players' round trips | It separates 20 from 42 µs, but only one sink of a pair has samples, and it fires after the damage. The leader's pacing reaches every sink. |
| Pushing every paced batch after the short gap | Tour: 15% on time instead of 7, but 363 blanks instead of 131 in 16 seeds. |
| Counting one hold per push where only one player answers | 693 blanks instead of 239: a burst then gets three pushes in a tick. |
| Asking for no hold while a missed cutoff blocks the log; waiting longer for the rest of a batch | No difference |
| One sink for the holds, whatever it hears | If its link to one surface was down, cues took up to 132 ms. Both sinks now get them while it lacks a picture that its partner has. |

I expected the push just before the hold deadline to be the economical mode. It left every cue the least slack: with noise, 49% were on time at 42 µs, against 93% at 30 µs with early pushes.
Letting the voters feed small rigs was not tried again. It would now save the arbiter only its pushes, about 1,150 packets a second.

## What stands in the way

- **The two roles.** At 128 surfaces they exchange about 4,200 updates a second with other sinks and 2,800 probes, against about 6,700 packets with their players.
- **A leader that is alone in its rack** also probes the sinks and relays their updates, about 6,300 packets a second. At the tour load its queue then stays near 25 ms, the sinks are idle, and cues take up to 1 s or are refused.
- **A cost that the fan-out does not show.** With the measured cost scaled to 45%, the tour's first burst collapses the sinks before the leader paces: about 400 blank surface ticks per run, and cues of up to 780 ms.
  Assuming 40 µs on every slow network removed a third of those blanks, but cost the tour at 20 µs 4 points.
