# `verify --strict` failed from the second night on, unless all hosts booted together

**Found by** an independent model tester of the operator's tools. One surface's hosts came up 4 s late each night. The first night
passed; the second had 105 blank ticks, all muted and before the performance.

**Cause.** A recording had one start-up and one shutdown, however often the rig had restarted.

**Fix.** When a sink starts muted, each surface has a new start-up, until its first frame or the end of that mute. The blank ticks
before that restart are a shutdown, by the rule for the end of a recording, if the performance had been ended.

**Regression.** `--strict` then [passed a stage that went dark in mid-show](strict-passes-dark-performance.md). There is now no shutdown if any
surface's blank ticks began before the end.

**Cost.** Without a `performance end`, blank ticks of a shutdown still count as defects on later nights, because a crash in mid-show
looks the same.

**Test.** `RigRestart`.
