# Open: an era on a disk that was unreadable can replace the running one

**Found by** the simulator (seed 70008909, before the register kept the last command).

**Symptom.** The sink started an era that no other node adopted. At its next start it could not read its disk, and inherited the earlier era. At the start after that,
the disk was readable again. The sink then ignored the running clocks, and waited longer than the 250 ms that a restart with its marker may take. In the test it goes on to start a
new era, which is muted until a restore.

**Cause.** The disk has the later era, so every reply is of an outdated one. The marker has the last tick, but not the era of the clock.

**Expected failure.** `KnownBugIsolatedSinkTest.EraOnADiskThatWasUnreadableDoesNotReplaceTheRunningOne`.

A marker with the era would show that the disk is older. No fix was tried.
