# A group's actions with a near time tag ran twice

**Found by** an independent model tester of the clients. Two consoles sent the same OSC bundles, tagged 45 ms ahead, the backup 20 ms
late. 40 actions ran 80 times, each copy on the same or the next frame. Tags 200 ms ahead ran once. GOs match regardless of their timing.

**Cause.** The OSC server drops a tag that is within the lead, so only the first request has `at_frame`, and copies of actions had to have the same one.
By reading, and then in a scenario, two voters' wall clocks could also put one tag into adjacent frames.

**Fix.** `ActionCopyTable` orders equal actions by `at_frame`, so a range of frames takes one lookup. An exact match comes first. Then an
OSC bundle may differ by one frame, and immediate actions match those that were due within their lead. The tester's 40 actions ran 40 times.

**Rejected.** Keeping a near tag would refuse the commands of a console whose clock is over 1 s behind.

**Cost.** Up to two more lookups for each cue of a group. Voters whose wall clocks differ by more than a frame can still run a tag twice.

**Tests.** `ConsoleGroupTest.CopyWhoseTimeTagHasPassedRunsOnce`; in `ConsoleOrderTest`, `ScheduledCopyOfAnImmediateCueRunsOnlyIfItIsForALaterFrame`,
`ScheduledCueHasOnlyOneImmediateCopy`, `OnlyATimeTagMayDifferByOneFrame` and the control `ImmediateCueIsNoCopyOfOneThatIsNotDue`.
