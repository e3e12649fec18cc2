# Open: a replaced sink can leave its successor muted

**Found by** the simulator (seeds 50004406 and 50009886), and diagnosed from their traces by an independent model reviewer.

**Symptom.** The sink is replaced. Its old host restarts, and several hosts reboot and forget the replacement before the spare has the time. The spare
continues the old era, but is muted although nobody asked for it. A restore ends that.

**Cause.** The old sink starts an era of its own, and sends that era's mute to the voters. `OutputControl::observe_clock_start` keeps a register of a later era,
which is the fix of [a new sink that undid a mute](new-sink-repeats-mute-of-era.md). So this is a regression of that fix.

**Why it is open.** No fix was built. Clearing that mute could unmute the rig, because the old sink's write may have replaced an operator's mute without a
trace. The earlier bug could undo an acknowledged mute, which is worse, so its fix stays.

**Expected failure.** `KnownBugSeedTest`.
