# A presenting sink advised a restart after the show while the voters waited for its log

**Found by** an independent model tester of the core, in 2 of 2 runs. [An earlier fix](alarm-advises-recovery-that-loses-cues.md) had missed this case.

**Symptom.** Every voter was erased, and the sink could not read its log but presented from its players. The voters advised its restart now, and the
sink only after the show. No cue could run until that restart.

**Cause.** The sink advised an immediate restart only if it had no picture.

**Fix.** Its `cue_log_failing` adds "or now if a voter's alarm advises that". The sink cannot tell this state from a partition.

**Cost.** The operator must read a voter's alarm too.

**Test.** `SinkAlarmsTest.FailingSinkWithAPictureRefersToTheVoters`.
