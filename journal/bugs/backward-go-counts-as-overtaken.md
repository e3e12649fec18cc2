# Grouped consoles that jumped back in a list stayed on the later cue
Fixed before its release, except for a jump by one cue. **Found by** an independent model tester of the clients, in 6 of 6 runs. A regression of
[the fix for overtaken copies](overtaken-copy-fires-again.md).

**Symptom.** Two HTTP consoles sent GO 7 and then GO 3, and the main console's 7 was late or lost. The backup's 3 was a duplicate, so cue 7 stayed, with no
alarm. A lost Start of a later cue did the same.

**Cause.** After its console had fired any later cue, a copy with its own request id counted as an overtaken retry.

**Fix.** It does so only after the next cues of the list, in order and not by Start. Of 80 random sequences with one loss, 2 then ended wrongly, against 9 with the
regression and 5 before it.

**Failed attempt.** The first repair exempted only Start.

**Cost.** A retry that is overtaken by a GO which skips a cue fires again. That and the jump by one cue are [open](overtaken-copy-fires-again.md).

**Tests.** `ConsoleOrderTest.CopyFiresAfterALostGoFromWhichItJumpsBack` and `CopyFiresAfterALostStartOfALaterCue`.
