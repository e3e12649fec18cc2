# After a lost message, a backup console's commands took effect in the wrong order

**Found by** an independent model tester of the sequencer. The main console's Stop was lost and its GO ran. The backup's
Stop was new and ran, and its GO was a duplicate, so the stage stayed empty. In the first, unreleased version of the
[fix for backup consoles](backup-console-copies.md), Pause and Resume, or two cues, did the same.

**Cause.** A command could be the copy of one that preceded the same console's last command in the log.

**Fix.** Commands and cues other than GOs match only originals after their console's last new command. The copy of a GO fires
that GO's cue again if its console has undone it by a new command: a Stop, a panic, a GO or playhead move on that list, or a play or stop
on one of its layers. A copy without a cue number takes the original's, so it does not fire the next cue.

**Earlier attempts.** The first covered only numbered GOs after a Stop or panic. A lost GO, `stop_cue` or layer stop [still left the wrong cue](lost-command-leaves-wrong-cue.md).

The second had three regressions. [Dense sequences of numbered GOs ran twice](repeated-gos-cascade.md), and
[a delayed copy fired after its console's Stop](delayed-copy-fires-after-stop.md). In two simulator seeds, a copy whose cue a load had removed was refused without `go_ambiguous`.

**Cost.** That cue starts twice. If two consoles send commands in different orders, some copies run. Later fixes refined the rules for
[dense actions](lost-message-repeats-dense-sequence.md), [the end of the repeats](next-go-ends-needed-repeat.md) and
[overtaken retries](overtaken-copy-fires-again.md).

**Limit.** An unnumbered GO stays a duplicate if its request has other operations, or if its console has used the list's playhead
since, because it may then mean another cue. The same holds once the first console has copied the Stop: both then wanted that cue to end.

**Tests.** `ConsoleGroupTest.BackupKeepsItsOrderAlthoughTheMainConsolesFirstCommandWasLost`,
`NumberedGoPlaysAlthoughTheMainConsolesStopWasLost`, `UnnumberedGoPlaysAlthoughTheMainConsolesStopWasLost`,
`GoPlaysAlthoughTheMainConsolesPreviousCommandOnItsLayerWasLost`, `CopyThatWasSentBeforeItsConsolesStopDoesNotFire`,
`DenseGosRecoverFromOneLostMessage`, `CopyOfAnUndoneGoIsAmbiguousOnceALoadHasRemovedItsCue` and `CueThatBothConsolesStoppedDoesNotFireAgain`.
