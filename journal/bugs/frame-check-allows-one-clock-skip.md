# The frame check counted a later power loss towards a cue's lead

**Found.** By the simulator, in seed 20055980: a cue did not run at its trigger.

**Symptom.** Power losses in quick succession advance the show clock by 2.84 s and, after a new start of the chase, by 1.56 s.
Cue 11 runs in frame 411, within the first skip, and not again in frame 631, 4.4 s of frames later.

**Cause.** The checker was wrong. The cue ran at most 2.84 s before its timecode, [as documented](../../docs/operating/cue-lists.md#timecode-chase).
The other 1.56 s are frames that the second skip added after the run, and took no time.

**Wrong guesses.** The leads were first thought to add up. Allowing 3 s for each start of the chase was undone after an independent review,
because it weakened the promise. The error was then blamed on the product.

**Fix.** `TimecodeChecker` subtracts the skips between the run and the trigger. Its limit is still 3 s.

**Test.** `ChaseInterruptionTest.SecondClockSkipDoesNotAddToTheLeadOfACueThatHasRun`, seen to fail without the fix. With a lead of over 3 s
and a chase that was changed not to arm again, the checker rejected that scenario.

## A run within the later skip

**Found.** By the simulator, in seed 7302755, on an unmerged commit of the faster elections: cue 795 seemed to run 4.1 s early.

**Symptom.** One voter, 24 fps. A power loss skips 2.78 s. The start that corrects this is released by tick 843, for frame 853. A second power loss
skips from tick 849 to 891. The cue runs in frame 850, still in the old sequence, and not again in frame 948.

**Cause.** The checker was wrong again. It subtracted only a skip that began after the run's frame. This run was decided before the second skip, and first
presented in tick 891, 2.4 s before its timecode.

**Fix.** A skip also counts as later if the leader had made the next start before it. Only its part after the run is subtracted, so the result is never
less than the real time from the run's first tick to the trigger. The limit is still 3 s.

**Rejected.** Measuring every lead from the run's first tick is simpler, but would excuse the cues at the start of one skip of over 3 s, which must run again.

**Test.** `LongLeadChaseTest.ClockSkipOverTheFrameOfAReleasedStartDoesNotAddToTheLeadOfACue`, seen to fail without the fix.
