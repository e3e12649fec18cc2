# A halt of the timecode just after a power loss repeated the cues that had run early

**Found by** an independent model tester, on real processes, in 2 of 2 runs. The source halted for 0.6 s within 1.5 s of the restart, and continued.
The 7 cues that had run early in the [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) ran again.

**Cause.** A source continues from a halt only if the sequence has overrun it by at most 300 ms plus the lead. The overrun included the cues that had run
early, up to 3 s ahead, so the duration of the halt counted as a backward jump.

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

**Test.** `ChaseInterruptionTest.HaltWithinTheLeadOfAClockSkipRepeatsNoCue`.
