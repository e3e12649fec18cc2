# A second show load moved the playhead to the top

**Found.** By an independent model tester of the cue lists, on real processes. After two loads that each
deleted a cue, GO fired cue 1 instead of 6.

**Cause.** A playhead is the numbers of the cues on both sides of it, and only commands updated them. Two
loads could delete both.

**Fix.** Each load renames the playheads by its own cues, also those of undecided commands. Cost: after
loading a wrong show that lacks both cues, loading the right one no longer brings the playhead back. An
existing test and the simulator's model required the old result, and were corrected.

**Test.** `PlayheadMovesWithEachLoad`, `PlayheadOfAnUndecidedGoMovesWithEachLoad` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix.
