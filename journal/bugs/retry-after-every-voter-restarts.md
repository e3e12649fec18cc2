# A retry ran again after a start and a restart of every voter

Fixed. Found by the simulator (`request_ran_twice`): seeds 20011350, 20032333, 20043611, 20047274, 20048576, 20051084,
20059554, 20067799, 20074909, 20078424, 20079582, 20085826, 20094381 and 20096381.

**Symptom.** A request runs, but its client gets `unconfirmed`. A performance starts, and every voter restarts, together
or one at a time, in either order. A retry within 10 s runs again, although no voter has given a final answer.
In seed 20011350, a GO runs at frame 31, a performance starts at frame 48, all three voters restart at 3.22 s, and the
retry fires the GO again at frame 642 (120 fps).

**Cause.** Voters keep their answers only in memory. If some have restarted, `RetryClassifier::classify_attempt` refuses
the attempt with `ambiguous_retry`. If all have, it counted the attempt as a new request, although it knew even less.
The docs listed that exception, but the verifier's P6 has none.

**Fix.** The exception is removed. Cost: a deliberate reuse of an id with equal content is refused if the first use
was at most 10 s of show time earlier and every voter has restarted since.

**Test.** `RequestReuseTest.RetryDoesNotRunAgainAfterEveryVoterHasRestarted`.
