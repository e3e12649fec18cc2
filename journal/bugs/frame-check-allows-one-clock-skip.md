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
