# A halt of the timecode that spanned a power loss repeated the cues that ran early

**Found by** an independent model tester of the last repairs, on real processes, in 2 of 2 runs.

**Symptom.** The source halted when the rig lost power, and continued about 2 s after the restart. The 11 cues of the next 2 s ran early, under mute, in the
[skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md). They ran again on time.

**Cause.** By reading, the standing source is over 300 ms behind the skipped sequence, so it counts as a locate and
[not as a halt](halt-after-clock-skip-repeats-cues.md). The skip and the halt together exceed 3 s, which makes the roll a backward jump.

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

**Test.** `ChaseEraTest.SourceThatHaltedInTheOutageLocatesAndContinues`.
