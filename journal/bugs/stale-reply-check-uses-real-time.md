# The `stale_reply` check measured the retry window in real time

A bug of the verifier. Found by the simulator: seeds 20004740, 20019160, 20022030, 20031259, 20035757, 20040741,
20048343, 20060849, 20061653, 20069901 and 20070506.

**Symptom.** A performance ends and no other starts. An equal request, sent 10.1 to 11.1 s after the first answer, gets
that answer again, and the verifier reports `stale_reply`.

**Cause.** Voters measure the 10 s in show time, because `received_frame` is the only arrival time in the log. The check
used the client's clock. In each seed the sink starts a new era in between, which loses time. In seed 20048343 the two
answers are 10.6 s apart, but the show clock advances by 467 frames at 50 fps, or 9.3 s. The voters are right to treat
the attempt as a retry.

**Failed attempt.** The check required an earlier reply whose `received_frame` proved that the window had passed. An
independent review found that this accepted a stale answer of any age without such a reply, and it was undone.

**Fix.** The rule in real time stays. The verifier also derives the show clock from the ticks, and excuses the answer only
if, on a clock that a voter may have used then, the request was at most 10 s old. Without a loss of time that excuses nothing.
A first version kept one origin per run of the sink, which the slewing of the recording's clock would have made wrong over hours.
It also did not repair the seeds: the simulator gave the verifier ticks on the sink's clock and attempts on its own.

**Cost.** One entry in memory for each 2 ms by which the two clocks diverge.

**Tests.** `RetryWindowChecks`, and seed 20004740.
