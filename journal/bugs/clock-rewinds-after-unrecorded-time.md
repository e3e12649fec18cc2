# The clock can go back after a long unrecorded run (partly open)

Partly fixed; the rest has no fix. Found by the simulator (seed 2045541).

**Symptom.** The sink runs for over 5 minutes without a majority, then the rig loses power and the sink its disk. Ticks and epochs repeat.

**Cause.** Wall clocks bound the unrecorded time, but the sink ignored them if lost disks left the latest era uncertain.

**Fix.** It then starts 5 minutes after the time that they imply, not 5 minutes after the stored limit. The cost is a longer skip.
`ClockPassesTenUnrecordedMinutesAlthoughDisksAreLost` shows it.

**Why the rest has no fix.** Three promises conflict:

1. A sink and one player keep presenting, however long they are cut off from every other node.
2. After a power loss the rig starts without that player and with a new disk in the sink.
3. No tick repeats.

Let run T be: the two are cut off at tick t, present T more ticks, the rig loses power, the player stays down, the sink gets a new disk, and
every wall clock is reset. By 1, run T exists for every T. No node that starts has received anything since t, so its disk is the same in
all these runs, and so are its clocks. By 2 the sink chooses a first tick s, which therefore does not depend on T. Run T = s - t + 1 breaks 3.

Limits on the players' disks, or a larger margin, only change which run fails. A margin of 24 hours would also pass every scheduled cue
after each such restart. `KnownBugRecoveryTest.ClockNeverGoesBackWithoutDisksAndWallClocks` shows the bug.
