# A fader's last value was lost when every process restarted

**Found by** the simulator (seeds 30013242, 30049219 and 30093128), and on real processes by an independent model tester of the core.
For a stored value it was a regression from [the limit on a move's time](fader-move-survives-clock-step.md).

**Symptom.** A value that arrived during the outage, or that had its 202 and was on the voter's disk, was never logged.

**Cause.** The new era starts at the last tick, so the show time stood still. The voter dated the arrival by the new clock, which put it
before the levels from the end of the previous era. The move counted as superseded.

**Fix.** Such a time is raised to just above the era's start, and above the level that the previous era logged for that fader. The
outage is compressed into a fraction of a frame, so moves on different voters keep their order. A voter whose wall clock shows that the
move is over 2 s older than the era does not raise it.

**First version.** It used only the era's start, and passed the seeds. But a leader logs for 250 ms after the sink has failed, and a
scripted scenario showed that such a level still superseded the last move.

**Cost.** That move waits until the clock reaches its time, for up to 0.3 s of an era that starts muted. It can replace a `level` action
from that interval.

**Tests.** `FaderRestartTest`. `MoveDuringTheOutageReplacesAnEarlierLevel`, `StoredMoveReplacesAnEarlierLevel` and
`MoveReplacesALevelThatWasLoggedAfterTheLastTick` were seen to fail.
