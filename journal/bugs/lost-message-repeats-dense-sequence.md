# After one lost message, a group's dense sequence runs twice (open)

**Found by** an independent model tester of the clients. Two consoles sent 100 actions 20 ms apart, the backup 50 ms late, and the
main console's first one was lost. 199 cues ran, in the order 1, 2, 0, 3, 1, 4, 2. The last release also runs 199.

**Cause.** The backup's cue 0 is new and may undo 1 and 2, so [their copies run](backup-stop-undoes-go.md). Each of those may undo
the main console's next cue in turn, until the sequence pauses for longer than the backup's delay. The final state is right.

**Rejected by analysis.** Counting only cue 0 as new refuses the copies of 3 and 4, so a sequence that ends there stays at 2.
Refusing cue 0 loses it. A fix would have the leader repeat 1 and 2 itself, directly after 0, as entries that no console sent.
That was not built.

**Test.** `KnownBugConsoleGroupTest.DenseSequenceRecoversFromOneLostMessage`.
