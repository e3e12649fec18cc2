# A delayed copy of a GO fired after its console's Stop

**Found by** an independent model tester of the clients, in 4 of 4 runs. A regression of [the repeat of undone GOs](backup-stop-undoes-go.md).

**Symptom.** The backup's copy waited 300 ms in a stalled voter, and its Stop went to another. The cue played again after that Stop, and the main console's
Stop was a duplicate.

**Cause.** The filter took the order of the log for the console's, and never compared the arrivals of the copy and the Stop.

**Fix.** A copy fires again only if it arrived no earlier than the command that undid the GO.

**Limit.** A retry that itself arrives after the Stop [still fires](overtaken-copy-fires-again.md).

**Cost.** The filter keeps the frame of each such command.

**Test.** `ConsoleGroupTest.CopyThatWasSentBeforeItsConsolesStopDoesNotFire`.
