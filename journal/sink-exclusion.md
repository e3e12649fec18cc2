# Excluding and readmitting sinks

## Problem

On [separate machines](sink-pairs.md#separate-machines) pairs had one member for 60 to 80% of the time, and a real failure of that member darkened the pair until it returned.

## Causes

The simulator, given a cost per packet and hosts that stall at random, showed three.

1. **The observers were overloaded.** At 128 surfaces the voter that is alone in its rack handled 52,000 packets a second, of which 12,000 were relayed messages between sinks and 7,400 probes. Its own queue made every sink late at once.
2. **Readmission took over 130 ms,** and began again whenever one observer missed an answer.
3. **A sole member could not be replaced.** The journal had guessed that a newcomer would wait 500 ms for the registers. It does not, because any merged member supplies them. The only obstacle was a condition in the planner.

## Each change

*Noise* stalls each voter 20 times a second and each sink 60 times, for 1 to 2 ms, doubling with a chance of 35% up to 64 ms. Three pairs, 6 surfaces, slow network, 200 cues/s and bursts of 50; sums over 8 seeds of 10 s.

| Under noise | Blank surface ticks | Time with one member, % | Exclusions | On time, % | Worst deferral, frames |
| --- | --- | --- | --- | --- | --- |
| Before | 128 | 25.1 | 415 | 89.7 | 9 |
| Lag instead of a timeout; sole member replaced; readmission after 20 ms | 56 | 9.9 | 521 | 89.9 | 5 |
| Readmission at once | 48 | 6.6 | 545 | 90.2 | 5 |
| With the penalty for flapping, and no backoff after an exclusion | 48 | 7.8 | 561 | 90.1 | 4 |

In the 8 blank ticks that I traced after the third row, both sinks of a pair had stalled within about 50 ms.

| 128 surfaces, 8 sinks, 1,400 cues/s and bursts of 512, no noise, one seed | Busiest voter, packets/s | Leader | Arbiter | On time, % | Exclusions |
| --- | --- | --- | --- | --- | --- |
| Before | 51,800 | 26,100 | 31,700 | 56.7 | 3 |
| Lag, slow probes, relays only after a loss, postponed reports; not measured apart | 34,800 | 21,600 | 29,000 | 88.1 | 0 |
| Updates at most every 2 ms | | | 27,600 | 88.9 | 0 |

Smaller findings:

- A flapping rack caused endless empty rounds. Each suspicion had ended by the time the seal arrived, so the round kept the sink, and cues took up to 135 ms. A flapping sink now stays silent for 50 ms.
- When the witness moved, the leader handed over into the flapping rack.
- Each change of the arbiter made all players probe the clock every 20 ms, which was 1.3 of a sink's 8.6 datagrams per surface and tick.

## Separate machines

The questions: do these changes end the long times with one member, do larger hosts help, and what gives way first at 128 surfaces?
91 machines at MTU 1500, round trip 2.8 to 3.1 ms, three pairs and the voters on four-core hosts. That build excluded a suspect after 20 ms even without a cue. One run each:

| 48 surfaces | On time, % | Worst, ms | Exclusions | Defective ticks |
| --- | --- | --- | --- | --- |
| 200 cues/s for 8 s | 95.6 | 77 | 6 | 0 |
| 20 bursts of 200 | 55.9 | 100 | 50 | 5 |
| Both and faders, 15 s | 51.7 | 154 | 91 | 7 |

The runs of the old build failed, because my script stopped each rig too early. The rig of 128 surfaces never met the benchmark's condition for starting.

**Larger hosts do not help.** Steal time belongs to the machine: two of the four-core sinks lost up to 1.9 s a second over their cores, at times even without load, and others under 0.1 s. Such a sink really is silent several times a second.
With immediate readmission the idle rig of 128 surfaces ran about 30 rounds a second. A suspect now stays for 150 ms unless a cutoff is due, and the roles avoid unsteady sinks.

## Keeping a bad sink out: rejected

Admitting an unsteady sink only beside an unsteady partner, simulated with two sinks that stall 200 times a second and the others 15 times; 4 seeds of 10 s:

| | On time, % | Rounds | Blank surface ticks |
| --- | --- | --- | --- |
| Always admitted | 87.5 | 636 | 10 |
| Kept out | 95.1 | 213 | 32 |

Blank ticks rank above punctuality, so it is always admitted. The rule was one condition on `is_steady` in `plan_pair`.

## Not built: an excluded sink that keeps presenting

That would give both. After each cutoff the arbiter would state, through the witness, that the release is final for that frame, and an excluded sink would present the frames for which it has such a statement.
The displays need no change. But a mute is acknowledged by members only, so the witness would have to delay its reply until the stated frames have passed, and a forced recovery would have to raise every epoch. It needs a model first.

## Cold start

After a power loss, one absent sink left the whole rig dark until `cuelock recover --force`. Since no reachable node has the time, the new era is muted and fences that sink, which is all that the command did. The leader now does it by itself after 3 s.

## Review

`silent_member_test.cpp` attacks these changes in the simulator. It found three faults, and [an older one](bugs/proposal-lost-with-every-voter-disk.md) that is open.

| Attack | Result | Change |
| --- | --- | --- |
| The voters and one sink reboot, cut off from the other sink and every player | After 3 s the new era fenced a complete picture, and had no player of its own. | A cold start needs a player that asks for the time. |
| The same partition ends | With four sinks, the first probe of a player met that condition before its time arrived, and the rig was muted. | The player must have asked for 0.5 s. |
| Three pairs, and no direct message from either role arrives | A blank tick. The member repeated its update through a voter, but had noticed no loss, so the answer took the lost route. | The answer to a repeat is relayed. |
| A sole member is cut off from the voters only | No blank tick in 10 cases at rest and 10 under load | |
| A mute and a drain precede the replacement of a sole member | The successor has both. | |
| Every voter is erased, and a member is silent | No leader is elected until it answers. | |
| One sink's round trip is 2, 4, 6 or 8 ms longer | It is a member up to 6 ms, and excluded at 8 ms. | A documented limit; `preflight` allows 3 ms. |

A partition with players on both sides still ends the old picture after 3 s, which the operator used to decide. The two sinks then number their ticks in different eras.
The simulator's display merges by tick number, and so reports the fenced sink's later ticks as blank. The test therefore stalls that sink.

## The rack of a sink fails

Simulator, slow network, 48 surfaces, two pairs, bursts of 200, 50 phases. No case had a blank tick. Worst cue in ms for the arbiter's and the witness's rack:

| | Loses power | Is cut off | Flaps | Loses 20% | Phases above 90 ms at 20% |
| --- | --- | --- | --- | --- | --- |
| Before | 111, 76 | 83, 99 | 86, 85 | 106, 105 | 12 of 100 |
| Three changes below, not measured apart | 84, 66 | 72, 66 | 82, 78 | 113, 105 | 9 of 100 |
| A sink with 3 lost probes in 12 is silent | | | | 102, 102 | 3 of 200 |
| With 3 gaps in 10 answers instead | | | | 91, 91 | 2 of 200 |

- A sink served one slot, whatever its rack. After a rack's loss, some surfaces had no player that was both alive and fed.
- A round left cues 5 ms until their cutoff, but its commit alone takes that long.
- The backoff skipped a frame after the second miss, which is 100 ms in the worst phase.

Counting lost probes took the reordering at the end of a delay for loss.

## Separate machines again

The questions: with the voters and sinks on the hosts that have the least steal time, does the tour rig meet its targets, and does a pair survive cuts?
101 machines at MTU 1500, two cores each, round trip 3.1 to 3.6 ms. I chose 77 of the 100 by a test of 12 s. That helped little: the worst chosen voter or sink had 13 to 32% steal time in the runs at 48 surfaces.

**The tour rig collapsed.** Four players shared a host. 1.9% of the cues were on time, a third were not acknowledged, 131 of 845 ticks had a blank surface, and the worst cue took 1.05 s.
At 200 cues/s without bursts it was still 11%. Every sink handled 21,000 to 24,600 packets a second at any load, with 1.2 of its 2 cores busy, of which the program used 0.4.
So these hosts, whose network is a tunnel in user space, saturate at about 42 µs a packet, twice the design's figure. At 700 cues/s, p50 / p99 in ms:

| Stamped | Committed | Held by half | By 90% | By the last | Proposed | Acknowledged | Limit until proposed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10.6 / 31 | 18.6 / 50 | 22.9 / 48 | 29.4 / 63 | 34.3 / 70 | 402 / 1,014 | 515 / 1,201 | 6.2 |

Until 90% held, a sink received, computed, sent and waited for 12, 9, 12 and 66% of the time, and the leader for 15, 22, 11 and 52%. 74 surfaces were last at some time, one in 18%.
Holds came in 34 ms, yet releases took 400: each of 20 exclusions a second ended the backoff, and each round needs new holds. That reset was my own change. A sink that keeps answering is now not silent, and only the exclusion
of one that has not reported for 40 ms ends the backoff.

The simulator shows the same collapse at 42 µs (`CUELOCK_LOAD_PACKET_US=42`, `TourTest`), and **that fix does not end it.** In one seed of 2 s:

| 42 µs, with bursts of 512 | Cues that ran per second, before and after | Blank surface ticks |
| --- | --- | --- |
| 200 cues/s | 1,187; 1,155, with the worst at 959 and 379 ms | 189; 623 |
| 1,400 cues/s | 74; 517 | 4,340; 7,034 |

The first half of the fix was wrong, and is undone: one sink with 8 to 14 ms of extra delay stayed a member, and cues took 104 to 201 ms instead of 61. Without it, the second row is 508 cues/s and 3,407 blank surface ticks.
The rule for gaps excludes healthy sinks when every link loses packets: none at 3%, 2 or 3 in 0.9 s at 5%, and about 20 at 10%, with one blank.

48 surfaces on the same machines, with both halves of that fix: 15 s of 200 cues/s, a burst per second and faders. The old build ran twice, the others once.

| Build | Sinks | On time, % | Not acknowledged, of 6,000 | Defective ticks | Worst, ms | Longest time with one member, s |
| --- | --- | --- | --- | --- | --- | --- |
| Before these changes | 4 | 29.5; 12.1 | 732; 1,912 | 212; 421 | 493; 986 | 1.3; 25.8 |
| After | 4 | 19.6 | 55 | 28 | 297 | 0.4 |
| After | 6 | 45.1 | 42 | 14 | 338 | 0.7 |
| After; in 38 s two sinks cut off, one paused, then a rack cut off, for 2 s each | 6 | 41.6 | 113 of 15,200 | 52 | 260 | 2.3 |

No fault darkened a pair, and no run had a split, rewound, skipped or wrong tick. The defects are as frequent with the faults as without.
A plain stream was only 47% on time, against 96% on the first set, whose voters fed the players and had four cores. I did not separate the two causes.
With 40 µs a packet and noise (30 stalls a second on voters and sinks, 10 on players; 3 seeds of 4 s), the simulator has 64 and 75% on time with 4 and 6 sinks feeding the players, and 71 and 78% with the voters feeding them.
Without noise a stream is 100% on time there, but its release takes 15 ms at the median, which leaves little for a stall. That setting, not 20 µs, is the one to tune in.

## Who feeds the players at 48 surfaces

The question: is the stream late on separate machines because the sinks feed the players? 58 two-core machines at MTU 1500, two pairs, two players per host, alternating runs of 8 s at 200 cues/s and of 25 bursts of 200.
The other build has `get_pair_count() > 3` in `is_fed_by_sinks`. A first set of six runs is lost: I gave its machines back before I had read more than the last result, which was 81% for the stream and 64% for bursts with the voters feeding.

| Feeder | Worst voter's or sink's steal, % | Stream on time, % | Its defective ticks | Its worst cue, ms | Its exclusions | Bursts on time, % | Their defective ticks | Their worst cue, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Sinks | 15, 5, 2 | 42, 58, 58 | 12, 1, 1 | 336, 227, 213 | 58, 59, 50 | 50, 35, 52 | 4, 1, 0 | 174, 133, 132 |
| Voters | 5, 3, 17 | 77, 76, 73 | 14, 11, 10 | 142, 150, 150 | 50, 46, 52 | 67, 79, 76 | 1, 0, 0 | 91, 96, 92 |

Partly, yes. The voters' feed is clearly more punctual, but had 36 defective ticks against 19, which rank first. The sinks remain the feeders; the blank ticks with the voters' feed are not diagnosed.
**Either way there are six exclusions a second, even with little steal time.** The busiest sink handled 17,000 to 20,000 packets a second, close to these hosts' limit. It was the rule for lag, and the lag was real; see [paced releases](paced-releases.md).
