# After one lost message, a group's dense sequence ran twice

**Found by** an independent model tester of the clients. Two consoles sent 100 actions 20 ms apart, the backup 50 ms late, and the
main console's first one was lost. 199 cues ran, in the order 1, 2, 0, 3, 1, 4, 2. Release 91e9335 also runs 199.

**Cause.** The backup's cue 0 is new and may undo 1 and 2, so [their copies ran](backup-stop-undoes-go.md). Each of those might undo
the main console's next cue in turn, until the sequence paused for longer than the backup's delay. The final state was right.

**Fix.** `ActionWriteTable` records which properties of which layers and surfaces each grouped console has set. A copy runs again only if its
console has set one of its properties since the original, and no other console has set that again. Cue 3 thus ends the repeats.
The tester's 100 actions ran 100 times, in the order 1, 2, 0, 3, 4.

**Rejected by analysis.** Counting only cue 0 as new refuses the copies of 3 and 4, so a sequence that ends there stays at 2.
Refusing cue 0 loses it.

**Cost.** Up to 1,280 bytes for each grouped console and surface, and a table access for each surface of an action. The lost action still runs
late. Actions that it has really undone run twice, as do all pending copies after a lost GO or other transport command.

**Tests.** `ConsoleGroupTest.DenseSequenceRecoversFromOneLostMessage`; in `ConsoleOrderTest`, `LostActionRepeatsNoActionOnAnotherLayerOrSurface`,
`LostActionRepeatsNoActionThatIsScheduledAfterIt`, and the controls `RandomSequenceWithALostActionEndsAsWithoutTheLoss` and
`ActionRunsAgainAfterTheGoThatItFollowsHasFiredAgain`.
