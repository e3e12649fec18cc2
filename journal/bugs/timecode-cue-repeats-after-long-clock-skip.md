# Open in part: a timecode cue can run twice after the show clock skips

**Found.** By a model reviewer. After a power loss of the whole rig, cues run early, while the rig is muted.
They ran again on time if the source was not read within 1 s, and still do if the skip exceeds 3 s.

**Cause.** Armed steps run in the skipped frames, and the leader then cannot tell the skip from a backward
jump.

**Fix of the late read.** An anchor records the clock era in which the source was read, and the leader logs an update
at the first reading of a new era. Until then, however long it takes, a lead of under 3 s is no backward jump. Cost: one
entry per list and era, and a real backward jump of under 3 s before that reading arms no cue again.

**Why the rest has no fix.** The era starts at frame E because any earlier frame may have been presented, and the record of that is lost.
Frames are a function of the log, so no entry may end the sequence before E, and every armed cue before E has run in the state of E.
E comes from wall clocks, so the source can be behind it by any amount. A cue between the two then either runs again or stays early.
The chase chooses the first above 3 s, which gives the right picture at once, and the second below.

**Options.** These were rejected by reasoning, without an implementation.

| Option | Why not |
| --- | --- |
| Never arm again | The picture is ahead for up to 5 minutes. |
| Always arm again | Every power loss then repeats cues. |
| End the sequence at the stored limit of the clock | A sink without a majority presents past it. |
| Hold the clock at E for 2.2 s | It removes only the usual lead, by staying black for those seconds. Every cold start would pay that, and the cues would still miss their frames. |

**Test.** `CueThatRanEarlyDoesNotRunAgainIfTheSourceIsReadLate` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to
fail without the fix. `KnownBugChaseTest.CueThatRanEarlyAfterALongClockSkipDoesNotRunAgain` is an expected failure.
