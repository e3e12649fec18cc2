# After one lost message, a group's numbered GOs all ran twice
Fixed before its release. **Found by** an independent model tester of the clients, in 2 of 2 runs. A regression of [the fix for lost commands](lost-command-leaves-wrong-cue.md).

**Symptom.** Two consoles sent 40 numbered GOs 20 ms apart, the backup 50 ms late, and the main console's first was lost. They ran 79 times, out of order.

**Cause.** A repeated GO counted as a new command, so it undid each GO of the main console whose copy was still in transit.

**Fix.** The main console's later GOs on that list end the repeats.

**Failed attempt.** At first any next GO ended them, which [left an older cue on screen](next-go-ends-needed-repeat.md).

**Cost.** The cues that the late GO has really undone still start twice.

**Test.** `ConsoleGroupTest.DenseGosRecoverFromOneLostMessage`.
