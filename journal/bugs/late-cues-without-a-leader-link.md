# Cues are late while a link of the leader is down or flaps

**Open.** The simulator's tests of sink pairs found it. The target is that every cue runs within 90 ms after the failure of any one link or rack.
No tick is blank and no cue is lost in these cases.

| Fault, for 200 ms | Latest cue | Cause |
| --- | --- | --- |
| The link between the leader and the follower that gets the cue | 250 ms, in every phase | A follower forwards only directly, and only to a leader that it hears. |
| The leader's rack is down for 4 or 8 ms, then up for 7 ms | 305 ms on the slow network, in 8 of 10 phases; rarely on a LAN | No outage reaches the election timeout, so the leader stays. It misses cutoffs, and each miss doubles the backoff of its `Reschedule`. |
| The leader's rack loses 20% of its packets | 93 ms on the slow network, in some runs | Not traced. |

**Options, not tried.** A follower could forward through another voter, as the leader does to reach a sink; its answer would still wait for the link.
A leader could hand over after several silences of the majority within a short time. That must not fire under overload.

**Tests.** `KnownBugPairTest` in `tests/unit/sim/pairs/single_failure_test.cpp` expects the first two. The third is too rare for an expected failure.
`SingleFailureTest` checks everything but the latency in all three.
