# `go --max-delay-frames 6` fired 118 frames late

**Found by** an independent model tester of the clients, with voter-0 just cut off. The reply showed no deferral.

**Cause.** The command waited 1.9 s for that voter, and the next one counted the limit from its own receipt.

**Fix.** No retry starts after the limit has passed (at least 100 ms). Sending the remaining limit with each retry was
rejected: the limit is part of the request's fingerprint, so the retry would be refused as `request_id_reused`.

The default of 60 frames was exempt at first, because ending the retries after 1 s would fail every command whose first voter
takes its 2 s to answer. Now a command that has had no reply for 200 ms asks the other voters, and leaves its voter once one of
them reports that voter as unhealthy. With the leader just cut off, a GO ran 16 frames after the command started, against 119
before (one run each).

The default limits only requests that fire a cue, because a late panic or activation is better than none. It counts from the
first attempt, because fetching the groups of a large show may take over 1 s.

**Cost.** A cue with the default limit is retried for 1 s and not 3 s, so it fails in a longer loss of the quorum. If no voter is
reachable at all, its first attempt can still be up to 3 s late; the command warns of an acknowledgement that took over 1 s.
With a limit under 300 ms and a first voter that was cut off a moment ago, the command ends `unconfirmed`. The first version also
[failed whenever voter-0 stalled](stalled-voter-delays-commands.md).

**Tests.** `ClusterClientTest.DoesNotRetryAfterMaxDelayFrames`, `DoesNotRetryAfterTheDefaultMaxDelayFrames`,
`RetriesInTimeIfTheVoterWasJustCutOff` and `RetriesAPanicAfterTheDefaultMaxDelayFrames`.
