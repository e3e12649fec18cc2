# A grouped GO fired two cues across an outage of the quorum

**Found by** an independent model tester of the clients, in 6 of 6 runs. Release 91e9335 fails too.

**Symptom.** The voters lost each other for 750 ms, just after the main console's GO. The backup's copy got `no_quorum`, and its retry fired the next cue.

**Cause.** The [longer window for retries](grouped-go-retry.md) starts at a failure that a leader has seen. There was no leader, and the next one saw healthy voters.

**Fix.** Each voter remembers for 10 s the start of each period of 300 ms or more in which it lacked a quorum or the sink. As the leader, it tries those times too.
The first version [kept only the last](second-outage-hides-first.md).

**Cost.** One more search for 10 s after each outage. A console's own command is refused once if it equals an uncopied one from the start of the outage, at most 5 s earlier.
A leader whose process started during the outage does not know its start.

**Tests.** `GroupedRetryTest.RetryIsADuplicateAlthoughAVoterStaysDown`, `RetryAfterAnOutageOfTheSinkIsADuplicate`, `RetryAfterALossOfQuorumIsADuplicate`,
`RetryAfterASecondOutageIsADuplicate` and the control `GoFromLongBeforeTheOutageHasNoLateCopy`.
