# A retry across a change of performance ran twice

**Found by** `test_loads_and_performances_under_mixed_faults`, once. A GO ran and its reply was lost. The performance
ended, and the retry counted as a new request.

**Cause.** A change of performance freed the id of every request that a voter had answered, but a connection can lose
an answer after it was sent. [Asking the other voters](../request-id-reuse.md) does not reveal that.

**Fix.** Until the next start of a performance, an equal request within 10 s is a retry. After a start it has the same bytes as a
deliberate reuse of the id. The old answer would lose a new cue and running it would repeat an old one, so it is refused with
`ambiguous_retry`, unless no voter has answered. The lookup also covers the ids of performance commands, which a cue could reuse.

**First attempt.** It covered only the end of a performance, to keep the immediate reuse of ids after a start.

**Cost.** A client that sends an equal request with the same id on both sides of a start, within 10 s, is refused and needs a new
id. The last release ran it. Eight tests did that, and now wait or change the content.

**Limit.** After 10 s and a change of performance, an equal request is new.

**Tests.** `RequestReuseTest.RetryAfterALostAnswerAndTheNextStartRunsOnce`, `RetryAfterALostAnswerAndTheEndOfThePerformanceGetsThatAnswer`
and `CueCannotReuseTheIdOfAPerformanceCommand`.
