# Cues were late while a link of the leader was down or flapped

**Found by** the simulator's tests of sink pairs. The target is that every cue runs within 90 ms after the failure of any one link or rack.

| Fault, for 200 ms | Latest cue in 60 seeds | Cause |
| --- | --- | --- |
| The link between the leader and the follower that gets the cue | 254 ms | A follower forwarded only directly, and only to a leader that it heard. |
| The leader's rack is down for 4 or 8 ms, then up for 7 ms | 349 ms | No outage reached the election timeout, so the leader stayed. It missed cutoffs, and each miss doubled the backoff of its `Reschedule`. |
| The leader's rack loses 20% of its packets | 136 ms | The leader stayed. |

**Fix.** [A relay between voters, and a leader that resigns](../leader-links.md).

**Tests.** `SingleFailureTest` limits every case to 90 ms. `PairLeaderLinkTest` covers faults that last.
