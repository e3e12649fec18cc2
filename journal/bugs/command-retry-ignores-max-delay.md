# `go --max-delay-frames 6` fired 118 frames late

**Found by** an independent model tester of the clients, with voter-0 just cut off. The reply showed no deferral.

**Cause.** The command waited 1.9 s for that voter, and the next one counted the limit from its own receipt.

**Fix.** With a limit other than the default, no retry starts after it has passed (at least 100 ms). With the
default the documented 3 s of retries remain, and the command warns if the acknowledgement took over 1 s.
Sending the remaining limit with each retry was rejected: the limit is part of the request's fingerprint, so
the retry would be refused as `request_id_reused`.

**Cost.** With a short limit and a first voter that was cut off a moment ago, the command ends `unconfirmed` although
another voter could have run the cue late. With the default limit it can run up to 3 s late. The first version also
[failed whenever voter-0 stalled](stalled-voter-delays-commands.md).

**Test.** `ClusterClientTest.DoesNotRetryAfterMaxDelayFrames`.

**Open.** A limit of 60 frames, given or by default, does not end the retries. Ending them after 1 s would fail every
command whose first voter takes its 2 s to answer. The expected failure is
`KnownBugClientTest.DoesNotRetryAfterTheDefaultMaxDelayFrames`.
