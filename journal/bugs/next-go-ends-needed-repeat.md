# After a lost GO, an older cue stayed on screen if a third GO followed

**Found by** an independent model tester of the clients, in 6 of 6 runs. Release 91e9335 fails too.

**Symptom.** Grouped consoles sent GO 5 and 6 for one layer and GO 17 for another, and the main console's 5 was lost. The cues ran as 6, 5, 17.
With Start 17, the playhead was wrong too.

**Cause.** The main console's next GO [ended all repeats](backup-stop-undoes-go.md), whatever it did.

**Fix.** It ends a cue's repeat only once the playhead and [every property that was undone](lost-message-repeats-dense-sequence.md) have been
set again, and never after a Stop that the main console has not copied.

**Cost.** More cues start twice. In 150 random sequences of 30 GOs on three layers, each with one loss, 4,500 GOs ran 4,537 times.

**Tests.** In `ConsoleOrderTest`, `NextGoOnAnotherLayerDoesNotKeepAnUndoneCueFromFiringAgain`, `StartDoesNotRepairThePlayheadOfAnUndoneGo` and
`RandomGosWithALostOneEndAsWithoutTheLoss`.
