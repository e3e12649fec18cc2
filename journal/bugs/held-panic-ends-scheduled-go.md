# A held panic ended a later GO that had a delay

**Found by** an independent model tester of the clients, in 6 of 6 runs. A panic waited 700 ms in a cut-off voter, and then emptied
the stage over a later GO with `delay_frames` or an OSC time tag.

**Cause.** The leader's [rule for late panics](held-panic-ends-later-go.md) counted only immediate requests.

**Fix.** It also counts the last GO once its frame has passed, by the function that a stalled voter already used.

**Limit.** A scheduled cue that is no GO does not count, nor does a scheduled GO after a later GO was refused or while one waits.

**Test.** `ConsoleGroupTest.HeldPanicDoesNotEndALaterScheduledGoThatHasPlayed`.
