# A standby missed a tick while it waited for a lost fetch

Found by the simulator (seed 20068771).

**Symptom.** A standby loses a cue's entries on a lossy link to a voter, and the primary crashes before the cue's frame. One tick
is blank, although the standby's link to the sink has no fault.

**Cause.** The standby reads its deferred announcements at its render start, 3 ms before the tick, and fetches from the last
announcer: the same voter. That request is lost too. The sink repeats its release four times, but `Fetcher` waits for its 3 ms
timeout.

**Fix.** A player whose first fetch from another node is unanswered asks the sink as soon as the sink announces a release
that the player lacks.

**Test.** Seed 20068771 of `FormerlyFailingSeeds`, which failed without the fix. Any change of the simulator or the protocol can
move a seed away from its bug; there is no scripted scenario.
