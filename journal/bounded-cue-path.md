# A cue path with bounded messages

## Problem

With a cost per packet, 48 surfaces were late and went blank without any fault ([baseline](slow-network.md)). The sink exchanged 16 to 17
datagrams per surface and tick, and repeated messages that were still in flight. Records queued behind them.
[The manual](../docs/internals/cue-path.md) describes the result.

## What each rule gains by itself

The simulator's slow network, 48 surfaces, one seed, `CUELOCK_LOAD_SCALE=4`. Each row removes one rule from the finished design, with
[these switches](experiments/bounded-cue-path-switches.patch). Times are p50 in ms; "sink" is datagrams per surface and tick. A column that is not named did not change.

| Without | Effect |
| --- | --- |
| Nothing | All cases 100% on their frame and no blank. 200 cues/s: released 6.7, acknowledged 16.8, sink 7.3. 1,400: 13.4, 34.8, 7.5. Bursts: 10.3, 27.9. At 40 µs per packet 99% are deferred by one frame, with no blank. |
| Skipped holds: every surface holds every cue, as before (`ALL_HOLDS`) | Beside a stalling surface, **21.5%** on time. 200 cues/s: still 100%, but released 12.1 and acknowledged 30.2, because every player's budget is spent. |
| The players' pacing (`NO_PACING`) | Bursts 94.8% with 63 blanks. 1,400 cues/s: released 8.2, sink **11.1**. 40 µs: **10,234 blanks**. |
| The sink's budget (`NO_BUDGET`) | 1,400 cues/s: acknowledged 28.3, sink 9.5 |
| Early announcements (`NO_EARLY_ANNOUNCEMENT`) | 200 cues/s: acknowledged 30.3, sink 5.9. Bursts: 41.0. **Two networks could buy their packets here.** |
| The wait for the previous frame's requests (`NO_FRAME_WAIT`) | Bursts **96.1%**, streams 99.8% |
| Repair only after arrivals pause (`EAGER_REPAIR`) | 40 µs: 1 blank and 3 `Reschedule` entries. Bursts are acknowledged 4 ms sooner. |
| The extra frame under congestion (`NO_DEFERRAL`) | 40 µs: **93.9%** on time, but 3 blanks and 33 `Reschedule` entries. A blank ranks above a late cue, so the deferral stays. |
| The measured cutoff (`FIXED_CUTOFF`) | **Nothing.** A player renders again when a release is late, which hides up to half a tick. It is kept for larger fan-outs, where it is unmeasured. |

So the skipped hold matters for a slow surface and for latency, and pacing matters for blanks.

## Wrong guesses and failures

- **Announcing through the followers** would have saved the sink 2 messages, but ties every picture to a voter's health. The sink announces, and the
  relay that shared its wake-ups is deleted.
- **A token bucket without debt.** Necessary messages were free while it was empty, so optional ones took the whole refill: 9.8 datagrams at 1,400 cues/s.
- **A budget for only the players' messages** left 8.1 at 14,000 cues/s. It now counts every message.
- **The median smoothed round trip as the rig's round trip.** The queues of the start left it at 22 ms, because only cues yield samples. Before any sample it was 0,
  and the first tick had 898 messages. The players' clock probes now give the base round trip.
- **Congestion from the last ticks' message count.** One burst triggered it, and 4% of the burst cues were deferred at 20 µs. It now needs a packet cost at which the budget
  itself is too slow.
- **The cost was unknown until the first cues,** which blanked a surface at 40 µs. An idle sink now measures it five times a second.
- **Clock settling** never reached its 1 ms target on the slow network, and so sent 3.3 datagrams per surface and tick for a second after each start.
- **Skipping the hold of a panic** made it `unconfirmed` beside a surface that receives nothing. Transport commands are held.
- **A cancel** is held by every surface. Its target's surfaces would suffice, but the leader would have to read that entry.
- An independent test found that a player which was disconnected at a release never got it while its records still matched. It is fixed. At 10% loss it also counted 11 takeovers
  against 2 before, with no blank; I did not find the cause.

## Phases on the emulated network

1,400 cues/s for 4 s, real processes, round trip 2.26 ms, sync 0.36 ms. 99.96% were on time, and no tick was defective. The limits have no time per packet.

| Phase, ms | p50 | p99 | Limit |
| --- | --- | --- | --- |
| Stamped | 4.3 | 6.8 | 1.1 |
| Committed | 7.2 | 10.8 | 3.7 |
| Held by half, by 90%, by the last | 11.6, 12.7, 13.3 | 19.4, 20.0, 20.5 | 3.4 |
| Released | 13.3 | 20.7 | 3.7 |
| Last confirmation | 28.2 | 37.5 | 6.0 |
| Acknowledged | 34.9 | 44.8 | 7.1 |

Until 90% hold, the sink receives, computes, sends and waits for 9, 20, 9 and 62% of the time, and the leader for 6, 9, 5 and 80%. Every surface was last at some time.
The waits are deliberate: 3.3 ms for a player's hold deadline, and 15 ms for the record that confirms. They are the price of the bound, and cost no picture.

**What still misses in bursts of separate requests.** In three runs of 100 bursts at 0.1 to 1.1% steal time, 99.7 to 100% got their frame and 98.4 to 98.8% were on time, the worst at 56 ms.

- The difference is spent before a voter has the request: 200 requests and their TCP acknowledgements queue for longer than the 2 ms that "on time" allows.
- In most missed cutoffs the sink had the entries 6 ms into the tick, but the offer came after 12 ms or later. So the commit is late, not the holds. I did not separate its
  causes: a sync that waits for the previous one, a follower's pushes before its reply, and the leader's queue.
- Five changes gained nothing, in combinations, there or in the simulator: a shorter gap after the hold deadline, no partial report at it, no early report just before it, a fixed cutoff, and stamping
  each late request at once.

## Old and new on real processes

[Another page](earlier-figures.md#separate-machines) has the figures of the final build. The old cue path ran three times on the same kind of host and
network, alternating with an earlier build of the new one, at 0 to 1.9% steal time:

| Load | Old: on time, % | Blanks | Sink | New: on time, % | Blanks | Sink |
| --- | --- | --- | --- | --- | --- | --- |
| 24 bursts as arrays | 48 to 73 | 217 to 655 | 5.6 to 6.3 | 99.5, 100 | 0 | 3.2 |
| As separate requests | 33 to 46 | 766 to 1,790 | 6.4 to 7.6 | 97.1; 75 at 2.9% steal | 0 | 3.3 |
| 200 cues/s for 5 s | 23 to 31 | 4,023 to 5,428 | 16.6 | 100; 62 at 13% steal | 0; 89 | 7.2 |
| 1,400 cues/s for 5 s | 11 to 17 | 4,342 to 5,673 | 16.6 | 99.98; 32 at 16% steal | 0; 594 | 7.4 |
| The same on loopback | 100 | 0 | 17.0 | 100, 99.97 | 0 | 7.4 |

On loopback at 1,400 cues/s the acknowledgement's p50 rose from 5.4 to 6.2 ms to 15 to 17 ms. The budget ignores how cheap packets are there.

## Separate machines

The questions: does the load of an arena show stay on time without a blank on one virtual machine per node, and what is the bottleneck there now?

103 two-core machines at MTU 1500. **This set was about twice as slow as the supported network,** and failed `preflight --load` in every run: the round trip was 3 to 5 ms, and the sink measured 30 to 50 µs per
packet. One run per row, of 40 bursts of 200 as six arrays and 10 to 15 s at 200 cues/s. The machines' speed drifted between the runs, so the rows are no ranking.

| Build | Round trip to 48 players, ms | Sink's steal, % | Bursts on time, % | Stream on time, % | Blanks | Not acknowledged | Worst, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Old cue path | 13.1 | 10.6 | 2.1 | 0.4 | 18,301 | 3,684 | 366 |
| New | 5.6 | 1.5 | 34.4 | 44.6 | 247 | 12 | 138 |
| New | 10.5 | 2.5 | 1.7 | 17.6 | 809 | 113 | 195 |
| New, without the deferral and the measured cutoff | 7.2 | 2.1 | 27.9 | 76.8 | 584 | 226 | 191 |
| The same, with early messages at any packet cost | 6.9 | 3.9 | 40.2 | 66.7 | 2,034 | 225 | 198 |

**The target of 99% is missed.** The phases of the second row, p50 / p99 in ms, with a round trip of 4.0 to 4.35 ms and a sync of 0.8 ms:

| Phase | Bursts | Stream | Limit |
| --- | --- | --- | --- |
| Stamped | 6.0 / 13.7 | 2.6 / 8.3 | 2.1 |
| Committed | 12.5 / 32.0 | 6.2 / 13.7 | 7.0 |
| Held by half | 20.9 / 29.2 | 10.9 / 28.0 | 6.3 |
| By 90% | 25.3 / 40.3 | 12.6 / 32.0 | 6.3 |
| By the last | 28.2 / 41.6 | 13.4 / 34.5 | 6.3 |
| Released | 44.7 / 82.7 | 13.6 / 66.5 | 7.0 |
| Acknowledged | 69.3 / 120 | 34.8 / 96.9 | 13.3 |
| The sink: receiving, computing, sending, waiting, % | 7, 10, 5, 77 | 6, 6, 7, 80 | |

- **Bursts miss their cutoff waiting for holds.** The last surface got its entries 12.4 ms after the stamp, the median one after 4.7. A hold takes another 4.7 ms to the sink, behind the other 95.
- **The stream is deferred on purpose,** because the packet cost is above the 32 µs at which the sink counts as congested.
- **Blanks come on many surfaces at once,** also before any cue: all 96 records of one tick were late. That points to the sink's host, whose stalls were not measured per tick.
- After each missed cutoff all 96 players ask a fallback source for the release, which is load at the worst time.

All of these shrink with fewer surfaces per sink. To try next: smaller pairs, only the responder's hold in a burst, and a deferral that waits for a missed cutoff.
