# Every grouped GO fired twice while the consoles streamed fades
Fixed before its release. **Found by** an independent model tester of the clients. A regression of the failed fix for [a late fade](lost-fade-overwrites-go.md).

**Symptom.** Without any fault, two consoles sampled one fade at 25 Hz, each at its own times. 10 GOs ran 20 times, and each clip restarted after 4 frames.

**Cause.** The backup's values differed from the main console's, so each was a new command. It counted as undoing the GO, whose copy then fired.

**Fix.** That change was undone: only a play or stop on its layers undoes a GO. The 10 GOs then ran 10 times.

**Cost.** The late fade is open again.

**Test.** `ConsoleOrderTest.FadeThatOnlyTheBackupSendsDoesNotLetItsCopyFire`.
