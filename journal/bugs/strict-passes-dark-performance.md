# `verify --strict` passed a dark stage if the rig was rebooted afterwards
Fixed before its release. **Found by** an independent model tester of the operator's tools, in 2 of 2 runs. A regression of [the shutdown of each restart](staggered-boot-fails-strict.md).

**Symptom.** Every player lost power for 5 s of a performance. The operator ended it and rebooted the rig. The 334 blank ticks counted as a shutdown, and none as defective.

**Cause.** The check asked only whether the last tick before the restart was in a performance.

**Fix.** There is no shutdown if any surface's blank ticks began before the end of the performance.

**Limit.** A blank of under 2 s after the end also passes before a restart of only a muted sink, which the recording cannot tell from the rig's.

**Cost.** Players that stop before the frame of `performance end` make the whole shutdown defective.

**Test.** `RigRestart.BlankTicksThatStartInThePerformanceAreNoShutdown`.
