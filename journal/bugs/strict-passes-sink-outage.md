# `verify --strict` passed a 5 s outage of the sink

**Found by** an independent model tester of the operator's tools. Every surface was dark for 305 ticks of a performance,
whereas one blank tick of one surface fails.

**Cause.** Only ticks that the recorder had dropped counted as missing.

**Fix.** Ticks that are missing between two runs of the sink count within a performance that a command started or that
is selected. Elsewhere a restart is usually planned.

**Cost.** A performance that nobody ended fails `--strict` if a shutdown of the rig then leaves a gap in it.

**Test.** `RecordedShow.StrictFailsIfTheSinkWasDownDuringAPerformance`.
