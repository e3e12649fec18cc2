# Final answers were lost with every voter's disk

**Found by** tests with real processes. After every voter lost its disk, recent show loads and service changes were gone,
and a finally refused GO could fire on retry. Under host stalls, the retry of an acknowledged cue also became `unconfirmed`.

**Cause.** The voters copy the sink's released entries. These requests were answered at their commit, and released up to
100 ms later, or once a release was possible again. The last `Outcome` is lost too, and the sink had changed the cue's
result when its frame was blank.

**Fix.** The leader releases such entries at once, and a voter answers when it has heard of that release. The sink no
longer changes a result that the leader has logged.

**Wrong guess.** A refusal was thought unable to wait for the sink, because a blocked release is a reason to refuse. But
the `Reschedule` that refuses also unblocks the release.

**Cost.** Each refusal, load part or service change that no cue follows takes a round. While nothing can be released, its
answer is `unconfirmed`. The latency was not measured.

**Open.** An `Outcome` is still answered at its commit. If the cue's frame is blank after the sink has reported its result
and before it hears of the `Outcome`, and every voter then loses its disk, a retry gets `unconfirmed`. The same holds if
the sink restarts first. The cue is in effect. A fix would hold every acknowledgement for a second round, until the sink has stored the
`Outcome`; it was not built.

**Tests.** `ErasedVotersTest`, and `test_erased_voters.py`, which no longer waits 1 s. `KnownBugErasedVotersTest` has the open case.
