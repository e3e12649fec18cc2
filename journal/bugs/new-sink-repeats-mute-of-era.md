# Replacing the sink undid a restore or a mute

**Found by.** The simulator (seed 30058447).

**Symptom.** After two restarts of the rig and an acknowledged restore, the sink was replaced. Its successor inherited
the clock, and muted the outputs.

**Cause.** A sink had started an era and was lost with its disk 3 ms later. The voters had stored the mute of that era,
but not its clock, so the next era was lower. The restore therefore got a version of the lost era. Each sink process
repeats the write with which its era began, and the successor's higher host generation put that write above the restore.

**Fix.** A sink that inherits its era does not repeat the write if the register has a later era. That also
[kept the mute of a replaced sink](replaced-sink-mutes-successor.md), so it now takes a command of a later era.

**Rejected.** Starting each era above those in the registers would not help a sink that inherits an old era from a
survivor.

**Cost.** None.

**Test.** `RegisterCopyTest.NewSinkHostKeepsTheMuteOfAnEraThatNoClockHasKept`
