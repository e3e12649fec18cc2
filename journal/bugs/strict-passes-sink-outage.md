# `verify --strict` passed a 5 s outage of the sink

**Found by** an independent model tester of the operator's tools. Every surface was dark for 305 ticks of a performance,
whereas one blank tick of one surface fails.

**Cause.** Only ticks that the recorder had dropped counted as missing.

**Fix.** A restart of the sink counts within a performance that a command started, even if the show clock stood still.
Elsewhere a restart is usually planned.

**Regression.** The first version [failed every night after the first](overnight-shutdown-fails-strict.md): operators only start
performances, so the overnight shutdown lies inside the last one. Without a `performance end`, an outage now counts only if a
later request belongs to that performance. Once the next has started, the sink must also have returned unmuted, unlike after
a restart of the rig. The second version required that in the running performance too, and so [passed a crash of the whole rig](strict-passes-rig-outage.md).

**Cost.** Without a `performance end`, an outage after the last request passes, as does a crash of the whole rig in a past
performance. A cue after a shutdown of [under 4 hours](line-check-makes-night-an-outage.md) fails `--strict` until the next performance starts.

**Tests.** `RecordedShow.StrictFailsIfTheSinkWasDownDuringAPerformance` and `InterruptedPerformance`.
