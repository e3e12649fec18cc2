# `verify --strict` passed a 5 s outage of the sink

**Found by** an independent model tester of the operator's tools. Every surface was dark for 305 ticks of a performance,
whereas one blank tick of one surface fails.

**Cause.** Only ticks that the recorder had dropped counted as missing.

**Fix.** Ticks that are missing between two runs of the sink count within a performance that a command started or that
is selected. Elsewhere a restart is usually planned.

**Regression.** The first version failed every night after the first, as another model tester found: operators only start
performances, so the overnight shutdown lies inside the last one. Without a `performance end`, an outage now counts only if the
sink returned unmuted, unlike after a restart of the rig, and a later request belongs to that performance.

**Cost.** In such a performance, a power loss of the whole rig or an outage after the last request still passes.

**Tests.** `RecordedShow.StrictFailsIfTheSinkWasDownDuringAPerformance` and `InterruptedPerformance`.
