# A backup console's late fade stayed on the next cue's clip

**Found by** the model that changed the duplicate filter, with random sequences of GOs, Starts, Stops and fades that lose one message: 7 of 150 ended wrongly.

**Symptom.** The main console's fade was lost, and its GO on that layer ran. The backup's fade then applied to the new clip, and its GO was a duplicate.

**Cause.** Only a play or stop counted as [undoing a GO](backup-stop-undoes-go.md).

**Fix.** Any action counts that sets a property that the cue sets. None of the 150 sequences then ended wrongly.

**Cost.** That cue starts twice.

**Test.** `ConsoleOrderTest.GoFiresAgainAfterALostFadeOfItsLayerButNotAfterALevel`
