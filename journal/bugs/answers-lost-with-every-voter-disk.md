# Final answers were lost with every voter's disk (partly open)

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
the sink restarts first. The cue is in effect.

**Tests.** `ErasedVotersTest`, and `test_erased_voters.py`, which no longer waits 1 s. `KnownBugErasedVotersTest` has the open case.

**Failed attempt.** [This patch](../experiments/released-outcome.patch) releases each `Outcome` in a round of its own, and answers after that.
The open case then passed, and so did 200 seeds. But `AcknowledgedCueSurvivesEveryVotersDiskAndARestartOfTheSink` failed: the rig was not ready
after its restart. At each answer the sink's marker is now ahead of its disk again, which is [a worse bug](sink-restart-loses-last-cues.md).
In two alternating runs of 30 cues at 8 surfaces, on a busy host and with `-O1`, the median acknowledgement rose from 4.4 and 4.8 ms to 10.2 and 10.6 ms.

Waiting for the sink's sync as well should repair that test, and was not built. It would add that sync to every answer, and make a cue `unconfirmed`
whenever the sink fails between the two rounds. The bug would remain for a slow or failing disk of the sink, which must not block the show.

Storing the results on the sink alone cannot work. It may have reported a confirmation and then its revocation, and only the lost disks knew which
one was logged.
