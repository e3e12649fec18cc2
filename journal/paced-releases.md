# Paced releases

## Problem

On separate machines, rigs of 48 surfaces had blank ticks and six [exclusions](sink-exclusion.md) a second, and 128 surfaces collapsed. I had tuned the failure detector against simulated noise, on the guess that it misfired.

The question for real machines: which rule of `SinkMonitor` fires, and what precedes a blank tick? [A build](experiments/message-trace.patch) logged every message with its show time.
All machines here have two cores and MTU 1500. Each table comes from another set of them, and the sets differ more than the builds do.

## What the trace showed

34 machines, 48 surfaces, 4 sinks, 10 s of 200 cues/s, bursts and faders. Steal time was up to 12% on the sinks and 20% on the voters. 53% of the cues were on time, with 5 defective ticks and 59 exclusions.

**The detector was right.** No probe was lost or reordered. Every sink handled about 20,000 packets a second, and the slowest one answered after 6 ms at the median and 27 ms at p99, against 2 and 8 ms for the fastest.

| Per sink and second | Reports of players | Updates to players | Between sinks | Probes | To the leader |
| --- | --- | --- | --- | --- | --- |
| Packets | 7,000 to 7,500 | 4,500 to 5,400 | 2,000 to 3,400 | 1,800 to 2,600 | 1,000 |

The leader stamped four batches per tick, and 185 cutoffs were missed in 600 ticks. Before the blank tick that I followed, three small releases for one frame reached the sinks after its render start.
Each was announced and repaired to every player, and each made them render again: five versions of the record, and 250 packets in and 200 out within 15 ms. The last version was late.

## Options

48 surfaces, 12 s of the same load, one run each unless a range is given.

| Second set of 34 machines; steal up to 15% | On time, % | Worst, ms | Defective ticks |
| --- | --- | --- | --- |
| Before | 97.3 | 87 | 0 |
| Always one batch per tick, with the 97th percentile of the measured release time as the budget | 73.7, 82.2 | 78, 83 | 0 |
| The same with the 99th, and 1 ms more | 68.8 | 77 | 0 |

**Measuring the release time was a wrong guess.** From stamp to proposal it was 6.9 ms at the median, 11.5 at p90 and 20.8 at p97. The tail is stalls. Each ms above 12 defers 6% of the cues, so covering that tail costs far more cues than missing it does.
And with several batches per tick, a miss affects only the last one. Pacing must therefore be off on good hosts, and the signal is the rate of misses.

The [sinks' own changes](tour-rig.md) came in between, and are in every row below but the first.

| 78 machines; steal up to 5% unless stated | On time, % | Worst, ms | Defective ticks | Not acknowledged | Exclusions |
| --- | --- | --- | --- | --- | --- |
| 48 surfaces, before | 83.8 | 168 | 1 | 3 | 29 |
| No pacing (one voter at 21%) | 68.8 | 156 | 0 | 0 | 10 |
| 2 ms per miss | 94.5 | 65 | 0 | 0 | 4 |
| 4 ms per miss, and the advance of the cutoff | 84.5 | 97 | 0 | 0 | 2 |
| 128 surfaces and the tour load for 10 s: 2 ms per miss (one sink at 18%) | 13.0 | 224 | 6 | 663 | 57 |
| 4 ms per miss, and the advance | 5.2 | 198 | 0 | 0 | 16 |
| The same with a fifth of the decay (one sink at 9%) | 0.3 | 194 | 0 | 0 | 13 |

The small rig prefers small steps and the large one large steps, so the step is now 2 ms and an eighth of the budget. The advance was not measured by itself there.

In the simulator, 128 surfaces and the tour load without noise, 2 seeds of 3 or 4 s:

| On time, %; blank surface ticks | 30 µs per packet | 42 µs |
| --- | --- | --- |
| Neither | 40; 337 | |
| Pacing alone | 70; 295 | 1; 16,643 |
| The sinks' changes alone | 69; 0 | 3; 0 |
| Both, 2 ms per miss | 88; 0 | 46; 43 |
| And the advance | 88; 0 | 35; 86 |
| And 4 ms per miss | 86; 0 | 34; 0 |

The advance shows no gain here. I kept it because the two runs that had it on real machines had no blank, which is weak evidence.

## Not kept

- **Longer limits in `SinkMonitor`.** With 30 ms for every lag, the collapse at 42 µs had 9,950 blank surface ticks instead of 16,643. Exclusions made it worse, but did not cause it.
- **[Fewer relayed updates between sinks](experiments/fewer-relays.patch).** With jitter, a relayed copy sometimes overtakes the direct one, which counts as a loss, so real sinks always relay. Waiting 8 ms would save 2 to 4% of a sink's packets.
- **Tolerating two misses per second** instead of five. Stalls of 13 ms then deferred 6.5% of the cues instead of 3.5%.

## Review

A second reading, with the budget forced to 6, 8 and 25 ms in the simulator, found four faults. Each has a test in `request_batcher_test.cpp` or `pacing_test.cpp`.

| Fault | Fix |
| --- | --- |
| A leader whose timers fired over 0.5 ms late missed every paced batch, and a request waited until 100 were queued. | It waits for at most two ticks. |
| The requests of a voter whose clock was ahead waited until their `received_frame`. | Such a request is not paced. |
| A single cue with a `max_delay_frames` of 0 was refused for the budget alone. | The budget defers it only up to that limit. Behind a deferred cue, or with a large advance, it is still refused. |
| On a LAN, cues were still deferred over 1 s after a fault, which the timing checks forbid. | There the budget ends at 12 ms. |

`SingleFailureTest` with 4 sinks and a forced budget had no blank tick and no refusal. At 8 ms, 4 of its 62 cases exceeded 90 ms, all with repeated stalls or a flapping rack, by up to 18 ms.
At 25 ms, one failure took 118 to 134 ms on the slow network, because the `Reschedule` allows the budget too. At 6 ms, 2 of 120 seeds had a fader level one frame late, both at 24 fps; I did not trace them.
Without forcing, 120 seeds with pairs started pacing 16 times. They have no slow network, so only scenarios reach a constrained sink for long.

**Lossy racks have a worse tail than before.** With 4 sinks on the slow network and 18 values of `CUELOCK_LOAD_SEED`, a rack that loses 20% of its packets exceeded 90 ms in 4 of 54 runs (at most 104 ms), and in none before.
At 48 surfaces, one such run took 102 ms instead of 78. The single sink that gets the holds is the likely cause, but I did not trace it. Flapping racks exceeded 90 ms in 14 of 54 runs, and in 12 before. No run had a blank tick or a refusal.

## The long run

The question: does the tour rig keep its promises and its memory for 30 minutes on separate machines, with a fault every minute? One machine cannot run 256 players at this load.

**It does not.** The [figures](../docs/results/separate-machines.md#128-surfaces) are far worse than the runs of 10 s above, which had no defective tick. Those machines had up to 9% steal time; these had 22% on a voter and 14 and 9% on two sinks, over the whole run.
There were 16,289 exclusions, 153 elections and 36,979 rounds, and the pair of those two sinks had one member for 790 of 1,870 s. The first minute had no fault and 65 defective ticks, so the faults are not the main cause.
The verifier also calls the recording incomplete, because 970 acknowledged cues fell on ticks that it does not count as presented. I did not examine those ticks, or look for what grows in the voters and sinks; a voter's filter of request ids explains 0.35 MB per minute.

## The released build

The questions: what does the released build achieve on separate machines, with one player per host, and how do a media push and a verification behave when each player has its own disk?

The [figures](../docs/results/separate-machines.md) come from the machines of the long run and 33 more. They were the worst set so far: in the runs of 128 surfaces, one voter lost over 60% of its CPU time. I did not draw another set, and did not run the previous build on this one.

- **Exclusions and takeovers are still frequent:** 0.4 to 3 exclusions a second at 48 surfaces, and 5 to 10 at 128.
- **One slow sink paces the whole rig.** In the stream that had 4% on time, one sink had 20% steal time and there were 60 exclusions. Each readmission costs a miss, and the misses keep the budget high. [Keeping it out](sink-exclusion.md#keeping-a-bad-sink-out-rejected) costs blank ticks.
- **The faults did blank ticks,** unlike in the simulator: 11 ticks at the cut of a sink, 4 at a one-way cut, and 5 at the cut of a rack. I have no trace of them.
- **The media push took 9 times one copy.** Plain copies to two of the busiest voters were as fast as to a player, 8 s per GB, so no single link explains it. Each host of the chain receives and sends at once, beside its node. I did not isolate the cause.
- My control for the verification is void: all 96 players were still verifying their new version during it. It had 47% on time.
