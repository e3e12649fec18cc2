# `verify --strict` passed a 5 s outage of the whole rig

**Found by** an independent model tester of the operator's tools, at first in 1 of 4 runs. [The check for outages](strict-passes-sink-outage.md) had missed this case.

**Symptom.** Every process restarted within a performance, without a reboot. `verify` printed the length of the outage, and passed.

**Cause.** The check needed a missing tick, but the clock can resume at the very next one. The [fix for overnight shutdowns](overnight-shutdown-fails-strict.md)
then also excused every outage that ended muted, in a performance that nobody had ended.

**Fix.** A restart of the sink counts even if the clock stood still. In the running performance, a later request counts even if the sink returned muted.

**Cost.** A cue in the morning [then failed the previous night](line-check-makes-night-an-outage.md).

**Tests.** `InterruptedPerformance.FailsIfTheClockStoodStill` and `FailsIfTheLastOneContinuesAfterARestartOfTheRig`.
