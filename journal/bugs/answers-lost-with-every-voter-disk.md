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

**It returned.** `test_nodes_catch_up_from_a_sink_with_a_full_disk` failed once with 93 changed replies. It kills the voters right after
a burst's acknowledgement, and two players before the burst's frame. The sink used to hear of an `Outcome` before its commit. To save a message,
that had been moved to the next request, up to 20 ms later, on the wrong assumption that the sink needs it only to free memory. Skipped holds played no part.
The random seeds never erase every voter, and the one scenario waited 1 s between its two faults.

| Option | Result |
| --- | --- |
| Send the request at once again | One more exchange per `Outcome`, and a single lost datagram opens the window again. |
| Never change a reported result | Exact. But if the reports are lost, a cue is [acknowledged after its blank frame](../failed-surfaces.md#acknowledged-but-missed). |
| Change it only if the next request of the same generation lacks the `Outcome` (chosen) | No message. Dead voters send no request, and a new generation gets what the old one was told. |

6 of 25 pairs of failure times changed the reply before, and none does now.

**Open.** An `Outcome` is still answered at its commit. If a report is still in flight when the leader sends its first request after the blank frame,
and every voter then loses its disk before the next release, a retry gets `unconfirmed`. Closing that needs the sink to withdraw the result, and the leader
to echo the withdrawal. The retry is `unconfirmed` too if the sink restarts first. The cue is in effect.

**Tests.** `ErasedVotersTest`, `ErasedVotersAndDarkSurfaceTest` and `test_erased_voters.py`. `KnownBugErasedVotersTest` has the open cases.

**Failed attempt.** [This patch](../experiments/released-outcome.patch) releases each `Outcome` in a round of its own, and answers after that.
The open case then passed, and so did 200 seeds. But `AcknowledgedCueSurvivesEveryVotersDiskAndARestartOfTheSink` failed: the rig was not ready
after its restart. At each answer the sink's marker is now ahead of its disk again, which is [a worse bug](sink-restart-loses-last-cues.md).
In two alternating runs of 30 cues at 8 surfaces, on a busy host and with `-O1`, the median acknowledgement rose from 4.4 and 4.8 ms to 10.2 and 10.6 ms.

Waiting for the sink's sync as well should repair that test, and was not built. It would add that sync to every answer, and make a cue `unconfirmed`
whenever the sink fails between the two rounds. The bug would remain for a slow or failing disk of the sink, which must not block the show.

Storing the results on the sink alone cannot work. It may have reported a confirmation and then its revocation, and only the lost disks knew which
one was logged.
