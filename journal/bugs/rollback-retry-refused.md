# The retry of `media rollback` was refused

**Found by** an independent model tester of the operator's tools. With the same `--request-id` it got
`request_id_reused`, whose advice to use a new id would undo the rollback.

**Cause.** The retry asked for the previous version again, which was now the other one.

**Fix.** After that refusal the command repeats the id with the active version, and so gets the first answer.

**Cost.** With `--request-id`, one more request. After a further activation the retry is still refused.

**Test.** `test_retry_of_a_rollback_gets_its_first_answer`.
