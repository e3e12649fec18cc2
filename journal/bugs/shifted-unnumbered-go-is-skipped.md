# An unnumbered GO is skipped after one console lost the previous one (limit)

**Found by** `ConsoleFaultTest.DISABLED_PrintsCounts`: 1 of 1,135 GOs, after the isolation of a desk's voter.

**Cause.** The faster desk has lost a GO, so its next one, within 500 ms, counts as the copy. Its following command takes over. The slower desk's
GO then precedes that command, and is refused as `console_not_followed`. The alarms `go_ambiguous` and `console_command_skipped` name it.
The [merge](../console-groups.md) fired that GO, but after the later command.

**Rejected by analysis.** Expecting no copy of a GO once its console has copied a later command. That covers only histories with such a command, and
fires a GO twice if it is overtaken.

**Limit.** The voters have a GO from the main console, a GO from the backup 150 ms later, and then another command from the backup.

1. The backup is the slower desk, its GO is the copy, and the main desk has failed. One cue must fire before that command.
2. The backup lost the first GO and has sent the second. The main desk is slower now, or has failed. Two cues must fire before it.

The input is the same when that command is due, and stays the same if the main desk has failed. Waiting 500 ms for the main desk would decide only the histories in which
it survives, and would delay every takeover by that much. An operator can repeat a GO but cannot take one back, so the voters assume the first history, and report the GO.

**Test.** The expected failure `KnownBugConsoleTakeoverTest.UnnumberedGoFiresAfterOneConsoleLostThePreviousOne`.
