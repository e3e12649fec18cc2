# A load or a second power loss repeated cues that had run early

**Found.** By the simulator: seed 108 once `TimecodeChecker` stopped exempting every run after a skip of the
clock, and seed 578 once activations replaced steps.

**Cause.** A start that omits cues which have run begins at a future offset. It was dated by that offset, and
so could seem to belong to the next era. An update for a load began at the present offset, and armed the
omitted cues.

**Fix.** A start is dated no later than its own frame, and an update begins
[after the last step that ran](load-within-clock-skip-loses-cue.md). The first stricter checker also failed seed 17, where two skips added up to over 3 s during a later
sequence. [Eras](../timecode-eras.md) have since removed that case.

**Test.** `LaterPowerLossesAndALoadRepeatNoCue` in `tests/unit/sim/timecode/chase_interruption_test.cpp`. A unit test of
the wrong date went with the field that it tested.
