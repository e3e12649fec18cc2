# A backup console's GO fires the next cue if it closes its connection in a stall (open)

**Found by** an independent model tester of the last repairs, in 8 of 8 runs over OSC and HTTP.

**Symptom.** The backup's GO came 170 ms late by TCP, at the start of a voter's stall of 380 ms. The backup closed the connection 365 ms later. Two cues
fired, with no alarm. With the connection left open, one fired.

**Cause.** By reading, the kernel gives the queued bytes the time of the close. The voter takes that time for exact, because no input follows, so the
[match from the start of the stall](stalled-stream-copy-fires-again.md) does not apply.

**Failed attempt.** That fix at first matched every command of a stalled stream from the start of the stall. It passed this case, but refused a console's own new GO
or Stop in 9 of 9 runs.

**Why no rule is exact.** A client that closes after each message leaves the same bytes and the same timestamp with a new GO late in the stall. Counting
a close as later input would refuse that GO, and would also make the order of all its commands uncertain. That was not built.

**Test.** `KnownBugGroupedRetryTest.CopyFromAStreamThatClosedInTheStallIsADuplicate` gives the voter the arrival that such a stream has. It has no socket, so a fix
in the listeners would need a test on real processes.
