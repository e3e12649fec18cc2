# Building sink pairs

## Problem

One sink's failure darkens the stage. The [model](sink-pairs-model.md) gave the rules for pairs, and [the manual](../docs/internals/sink-pairs.md) has the result.
This page has what building and measuring them added. [A later page](sink-exclusion.md) has the fixes of the needless exclusions below.

## What the model did not have

| Finding | Decision |
| --- | --- |
| A sink reads uncommitted `Reschedule` entries, which move frames in its timeline. A later leader may release the original frames. | A hold records its frames (`DoubtList`). Nothing is held or proposed behind a later `Reschedule`, and with pairs one finalises nothing until it is released. |
| A hold that names only its earliest frame makes the arbiter close for an entry that it has already proposed. | A hold carries up to 8 steps of index and frame. |
| A member that holds up to the last closed tick has no time to hear a close. | It holds only before the cutoff. |
| A close is as final as a seal. | The arbiter seals itself when it closes, which saves a round trip after each missed cutoff. In return it cannot withdraw a proposal afterwards. |
| Members cannot judge darkness alone. | The leader intersects their reports and returns the result. |
| Counter-example 16, the last entries that fit | Not built. A player that gets the first ones fetches the rest, one round trip later. |

## Each change by itself

Simulator, slow network, 48 surfaces, one seed.

| Change | Before | After |
| --- | --- | --- |
| Each sink announces to one player of every surface, and waits while in doubt: datagrams per surface and tick at 14,000 cues/s | 12.3 | 8.9 |
| The arbiter closes when a latch is overdue: blank surface ticks in 50 failures of the witness, with bursts | 10 to 53 | 0 |
| A voter feeds its own rack: worst cue when a sink's rack loses power | 117 ms | 67 ms |
| Exclusion waits for the next cutoff, up to 20 ms: rounds in 6 s with 13 ms stalls | 15 | 14 |
| The same: worst cue when a sink dies, 3 surfaces | 53 ms | 66 ms |

The wait for the cutoff was meant for separate machines, where one pair had 40 to 47 exclusions in a stream of 10 s before it and 13 to 15 after it. Those were different sets of machines, so that is no proof.

A pair costs about 2 ms until the release at the median (6.7 to 8.4 ms at 200 cues/s, 13.1 to 16.0 at 1,400). The acknowledgement at 200 cues/s goes from 17 to 27 ms, because probes use the budget for early announcements.
A sink's datagrams per surface and tick are 7.1 to 7.9, and 8.9 in overload, of which probes are 1.0.

Still missed at full size on the slow network, in 50 phases each: the loss of the witness's rack blanks 1 to 3 surface ticks, a flapping arbiter's rack 9, and a rack that loses 20% delays cues by up to 100 ms.

## Emulated slow network

48 surfaces, 50 bursts of 200, three runs on a quiet host with 0.1 to 0.7% steal time. No run had a blank tick or an exclusion, and the worst cue took 54 ms.

| Sinks | Arrays on time, % | Separate requests on time, % | Acknowledgement p50, ms |
| --- | --- | --- | --- |
| 1 | 98.4 to 100 | 97.2 to 98.9 | 28.5 to 31.6 |
| 2 | 99.3 to 100 | 97.8 to 99.1 | 30.8 to 34.5 |

## Separate machines

The questions, which an emulator cannot answer: with hosts that stall by themselves, does a pair remove the blank ticks? How often is a healthy sink
excluded? Do smaller pairs keep cues on time where one sink cannot?

108 two-core machines at MTU 1500, one per node, 48 surfaces. The round trip was about 3 ms, and preflight failed. Each row is one run of 40 bursts and of 10 s at 200 cues/s, in this order.
Steal is that of the worst voter and the worst sink.

| Sinks | [Bundles](message-bundles.md) | Steal, % | Bursts on time, % | Stream on time, % | Blank surface ticks | Exclusions | Worst, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | No | 11, 16 | 71.4 | 76.2 | 3 | 37 | 172 |
| 6 | Yes | 7, 18 | 95.2 | 98.6 | 0 | 28 | 100 |
| 2 | No | 5, 3 | 36.2 | 80.4 | 599 | 42 | 122 |
| 2 | Yes | 36, 2 | 57.9 | 83.9 | 81 | 37 | 204 |
| 1 | No | 7, 0.2 | 61.7 | 98.0 | 0 | | 111 |
| 6 | No | 7, 10 | 70.3 | 91.2 | 36 | 42 | 145 |
| 6 | Yes | 22, 7 | 91.9 | 81.3 | 0 | 26 | 151 |

**One pair for 48 surfaces is worse than one sink here.** Three pairs are better in bursts. No run had a split, rewound, skipped or wrong tick.

**With faults, three pairs failed.** In 40 s of a stream, bursts and faders, two sinks were paused, one was cut off, and then a rack. There were 139 exclusions, and the pairs had one member for 24 to 34 s each.
Each cut hit a sink whose healthy partner was excluded, so 16 surfaces were blank until it returned: 265 of the 271 defective ticks. 43% of the cues were on time, and the worst took 2.1 s.

### Phases

An earlier set of 60 machines, with two players on each, three pairs, no bundles and immediate exclusion. The round trip was 2.8 to 3.0 ms and a sync 0.7 ms. p50 / p99 in ms:

| Phase | Bursts | Stream | Limit |
| --- | --- | --- | --- |
| Stamped | 6.6 / 17.4 | 2.7 / 12.3 | 1.5 |
| Committed | 14.0 / 32.4 | 6.2 / 23.5 | 5.1 |
| Held by half of the surfaces | 15.6 / 24.2 | 7.1 / 20.3 | 4.4 |
| By 90% | 18.1 / 27.5 | 8.5 / 23.2 | 4.4 |
| By the last | 22.1 / 30.2 | 9.1 / 27.1 | 4.4 |
| Proposed | 33.8 / 77.2 | 8.8 / 61.0 | 5.1 |
| Latched | 35.5 / 79.7 | 10.1 / 62.8 | 6.6 |
| Acknowledged | 55.5 / 105 | 23.4 / 82.7 | 11.0 |

The limit counts hops and one sync. Until 90% held a burst, sinks received, computed, sent and waited for 6, 15, 6 and 73% of the time, the leader for 6, 9, 12 and 72%, and players waited for 93%.
One surface was last in a third of the bursts. The last hold took 3.5 ms longer than the median to reach its player, and 2.6 ms longer in it; the two players' hosts that I sampled lost 15 and 20% of their time. Most bursts then missed a cutoff, which the median of "Proposed" shows.
At the median a stream is latched within twice the limit, and a burst at five times.

## What stands in the way

**Needless exclusions.** A probe waits in the same queues as a burst, at the sink and at the voter, and every follower feeds its players at the same moment. So observers in two racks are not independent. This is
inferred: exclusions occur under load, also for sinks with 2% steal time. The first guess, that sinks with 48 surfaces are simply overloaded, does not explain three pairs.

[late-exclusion.patch](experiments/late-exclusion.patch) takes a suspect's role but keeps it a member for 12 ms more, unless cues have missed two cutoffs. It is not built in. Alternating runs of 15 s on 60 machines, with 9 to 30% steal time on the worst voter:

| | Without it | With it |
| --- | --- | --- |
| Three pairs: exclusions | 74, 33 | 53, 47 |
| Three pairs: seconds with one member, summed | 22.7, 6.5 | 5.4, 6.0 |
| Three pairs: defective ticks | 1, 85 | 3, 11 |
| One pair: exclusions; defective ticks | 33; 23 | 53; 53 |
| Simulator: blank surface ticks in 50 deaths of the witness | 0 | 96, not diagnosed |

Not tried:

- Replacing a failed sole member by its ready partner. With several pairs the leader can seal the round without it, but the newcomer waits 500 ms for the registers.
- Readmitting a sink as soon as it holds again, without 100 ms of timely answers.
- Fewer probes: with three pairs each probing voter handles 6,000 packets a second, and the arbiter about 110 messages of other sinks per tick.
- Letting followers send the entries to the sinks. The leader sends each burst once per sink.
