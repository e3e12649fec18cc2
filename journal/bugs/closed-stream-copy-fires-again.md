# A backup console's GO fired the next cue if it closed its connection in a stall

**Found by** an independent model tester of the last repairs, in 8 of 8 runs over OSC and HTTP.

**Symptom.** The backup's GO came 170 ms late by TCP, at the start of a voter's stall of 380 ms. The backup closed the connection 365 ms later. Two cues
fired, with no alarm. With the connection left open, one fired.

**Cause.** The kernel gives the queued bytes the time of the close. The voter took that time for exact, because no input followed, so the
[match from the start of the stall](stalled-stream-copy-fires-again.md) did not apply.

**Failed attempt.** That fix at first matched every command of a stalled stream from the start of the stall. It passed this case, but refused a console's own new GO
or Stop in 9 of 9 runs.

**Rejected.** Counting the close as later input, on the belief that no rule could be exact. A client that closes after each message then lost a new GO that came 700 ms after
the other console's, in the first run on real processes.

**Fix.** `TCP_INFO` has the age of the last data, which a close does not renew: 348 ms for data that was 350 ms old, 50 ms after the close. After a detected stall, both listeners
date a closed connection by that. This also stops the close from moving a GO behind another connection's later Stop.

**Cost.** That age is in kernel ticks, so the time can be up to 20 ms too late. TLS closes with data, so there the close counts as later input.

**Tests.** `PeerCloseTest`, `test_close_in_a_stall_does_not_make_a_grouped_copy_fire` and `test_later_input_does_not_renew_a_command_in_a_short_stall`.
