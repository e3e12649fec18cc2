# One lost datagram left the wrong cue, although every GO had a cue number

**Found by** an independent model tester of the clients, in 9 of 9 runs. Release 91e9335 fails too.

**Symptom.** Grouped consoles sent GO 5 and GO 6, and the main console's 5 was lost. Cue 6 ran, then 5, which stayed. After a lost `stop_cue` or
layer stop, the stage stayed empty. There was no alarm.

**Cause.** The copy of a GO [fired again](backup-stop-undoes-go.md) only after its console's Stop or panic.

**Fix.** A GO or a move of the playhead on that list counts too, as does a play or stop on one of the cue's layers.

**Cost.** That cue starts twice. The first version [doubled dense sequences](repeated-gos-cascade.md) and [repeated overtaken retries](overtaken-copy-fires-again.md).

**Tests.** `ConsoleGroupTest.GoPlaysAlthoughTheMainConsolesPreviousCommandOnItsLayerWasLost` and the control `CueOnAnotherLayerDoesNotLetACopyFire`.
