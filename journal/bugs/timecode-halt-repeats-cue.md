# A cue ran twice when timecode halted on it

**Found.** By an independent model tester of the clients, for 5 of 6 cues.

**Cause.** The sequence runs until the stop anchor takes effect. The next start was compared with that
sequence extrapolated, so it counted as a backward jump.

**Fix.** A start at or after the halt is no backward jump if the sequence overran it by at most 300 ms and the
lead. If a fault defers the stop for longer, the cues are armed again, to run on time. A halt
[just after a power loss](halt-after-clock-skip-repeats-cues.md) needed another fix.

**Test.** `SourceThatContinuesFromAHaltOnACueDoesNotRepeatIt` in `tests/unit/sim/timecode/chase_interruption_test.cpp`,
seen to fail without the fix.
