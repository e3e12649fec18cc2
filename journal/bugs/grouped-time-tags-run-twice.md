# A group's actions with a near time tag run twice (open)

**Found by** an independent model tester of the clients. Two consoles sent the same OSC bundles, tagged 45 ms ahead, the backup 20 ms
late. 40 actions ran 80 times, each copy on the same or the next frame. Tags 200 ms ahead ran once. GOs match regardless of their timing.

**Cause.** The OSC server drops a tag that is within the lead, so only the first request has `at_frame`, and copies of actions must have the same one.

**Options, not built.** Keeping a near tag would refuse the commands of a console whose clock is over 1 s behind. Matching across `at_frame`
needs a lookup per frame of the window for each cue, or confuses equal cues that are scheduled for different frames.

**Test.** `KnownBugConsoleGroupTest.CopyWhoseTimeTagHasPassedRunsOnce`.
