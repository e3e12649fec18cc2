# An unnumbered GO is skipped after one console lost the previous one (open)

**Found by** `ConsoleFaultTest.DISABLED_PrintsCounts`: 1 of 1,135 GOs, after the isolation of a desk's voter.

**Cause.** The faster desk has lost a GO, so its next one, within 500 ms, counts as the copy. Its following command takes over. The slower desk's
GO then precedes that command, and is refused as `console_not_followed`. The alarms `go_ambiguous` and `console_command_skipped` name it.
The [merge](../console-groups.md) fired that GO, but after the later command.

**Rejected by analysis.** Expecting no copy of a GO once its console has copied a later command. That covers only histories with such a command, and
fires a GO twice if it is overtaken.

**Test.** The expected failure `KnownBugConsoleTakeoverTest.UnnumberedGoFiresAfterOneConsoleLostThePreviousOne`.
