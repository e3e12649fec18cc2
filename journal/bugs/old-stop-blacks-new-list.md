# An old Stop kept a newly loaded list black

**Found.** By an independent model tester of the cue lists, on real processes, in 2 of 2 runs. It was a regression
from [the fix for a Stop during a pause](stop-during-pause-restores-clip.md). Timecode rolled through a Stop, the start
of a performance and a load, and the new list showed nothing until its next cue.

**Cause.** The frame of the last Stop applied to every list, also to those that did not exist then.

**Fix.** Each list has its own Stop frame, and a load resets it unless the list still awaits its resume. The start of
the performance was not part of the cause.

The tester also saw that a trigger which a load moves into the past during a pause is not restored by the resume; the
released versions restored it. This stays: without the pause it is not restored either, and restoring everything after
such a load would bring back stopped clips and replace manual ones.

**Test.** `StopDoesNotApplyToAListThatALaterLoadAdds` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail
without the fix. `TriggerThatALoadMovesIntoThePastWaitsForAJumpEvenInAPause` has the other case.
