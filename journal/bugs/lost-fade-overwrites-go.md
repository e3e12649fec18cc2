# A backup console's late fade stays on the next cue's clip

**Found by** the model that changed the duplicate filter, with random sequences of GOs, Starts, Stops and fades that lose one message: 7 of 150 ended wrongly.

**Symptom.** The main console's fade is lost, and its GO on that layer runs. The backup's fade then applies to the new clip, and its GO is a duplicate.
By reading, a seek or pause does the same.

**Cause.** Only a play or stop counts as [undoing a GO](backup-stop-undoes-go.md).

**Fix.** The group [follows one console](../console-groups.md), so the fade is skipped and reported.

**Tests.** `ConsoleOrderTest.LostFadeDoesNotApplyToTheClipOfTheNextGo`, and
`ConsoleOrderTest.FadeThatOnlyTheBackupSendsDoesNotLetItsCopyFire` for the regressions below.

**Failed attempt.** Any action counted that sets a property that the cue sets. None of the 150 sequences then ended wrongly, but an independent model tester
found two regressions, so it was undone:

- Without any fault, two consoles that sampled one fade at their own times [fired 10 GOs 20 times](fade-streams-repeat-grouped-gos.md).
- A retried GO that its console's fade or pause had overtaken [fired again and undid it](retried-go-undoes-fade.md), in 9 of 9 runs.

In both, the voters receive the same three requests as in this bug.
