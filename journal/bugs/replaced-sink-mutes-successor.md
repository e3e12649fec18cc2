# A replaced sink could leave its successor muted

Fixed. **Found by** the simulator (seeds 50004406, 50009886, 60001384 and 60017422). An independent model reviewer diagnosed the first two.

**Symptom.** The sink was replaced. Its old host restarted, and several hosts rebooted and forgot the replacement before the spare had the time. The spare
continued the old era, but was muted although nobody had asked for it.

**Cause.** The old sink started an era of its own, and sent that era's mute to the voters. `OutputControl::observe_clock_start` kept any register of a later era,
which is the fix of [a new sink that undid a mute](new-sink-repeats-mute-of-era.md). So this was a regression of that fix.

**Fix.** The register keeps the last command beneath the mute of a restart, and every node stores and merges both. The successor ends a later era's mute unless
a command is of a later era too, and the kept command then applies. A sink that keeps the mute of an era that its own host has lost raises that write's version
by 1 ns. The write then counts as a command, so no replacement ends a mute that the operator has seen.

**Rejected.** Clearing the mute without that copy could undo an operator's mute, which the old sink's write had replaced. Voters could refuse the writes of a
replaced sink, but one that has missed the replacement would still pass them on.

**Cost.** One more write in each copy of the registers while the mute of a restart is in force.

**Tests.** `ReplacedSinkMuteTest` and `OutputRegisters.MuteOfARestartHidesTheLastCommandOnlyUntilItsEraContinues`.
