# A backup console's GO fired the next cue after a short stall of its stream

**Found by** an independent model tester of the clients, in 6 of 6 runs. Release 91e9335 fails too.

**Symptom.** The backup's GO came 170 ms late by TCP, at the start of a stall of 380 ms, and a fader value followed it. Two cues fired.

**Cause.** A backlog [has the time of its last byte](tcp-backlog-has-one-time.md), which put the copy outside the 500 ms. The leader did not know that the time was uncertain.

**Fix.** `ForwardedRequests` carries the uncertainty, and the leader also looks for an original within 500 ms of the start of the stall.

The first version also did so for the last command of a TCP backlog, whose time is exact. That [lost a new GO, Stop or action](stalled-new-command-counts-as-copy.md). A connection that closes in the stall [needed another fix](closed-stream-copy-fires-again.md).

**Cost.** Two fields in a message between voters. After such a stall, a console's own command is refused if it equals an uncopied one from up to 950 ms before.

**Test.** `GroupedRetryTest.CopyFromAStalledStreamCountsFromTheStartOfTheStall`
