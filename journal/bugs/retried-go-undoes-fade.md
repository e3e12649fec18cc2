# A retried copy of a GO undid the fade that followed it
Fixed before its release. **Found by** an independent model tester of the clients, in 9 of 9 runs. A regression of the failed fix for [a late fade](lost-fade-overwrites-go.md).

**Symptom.** Two HTTP consoles sent a GO and then a fade to 0, or a pause. One console's fade arrived before the retry of its GO. The clip restarted at full opacity,
and the other console's fade was a duplicate.

**Cause.** The fade counted as undoing the GO, and the [exception for overtaken retries](overtaken-copy-fires-again.md) covers only later GOs.

**Fix.** That change was undone, which also repaired [streams of fades](fade-streams-repeat-grouped-gos.md). None of 9 runs then failed.

**Cost.** The late fade is open again. A retry that a Stop has overtaken still fires.

**Test.** `ConsoleOrderTest.FadeThatOnlyTheBackupSendsDoesNotLetItsCopyFire`.
