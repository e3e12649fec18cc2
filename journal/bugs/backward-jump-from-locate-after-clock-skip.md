# A backward jump from a locate counted as the skip of the show clock

**Found by** the simulator (seed 50087201), and diagnosed from its trace by an independent model reviewer.

**Symptom.** After a power loss the source located ahead, and then rolled from 2.6 s behind the skipped sequence. A cue that it passed did not run.

**Cause.** Until the source had been read rolling in the new era, a lead of under 3 s counted as the
[skip of the clock](timecode-cue-repeats-after-long-clock-skip.md).

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

**Test.** `ChaseEraTest.ShortBackwardJumpDuringTheOutageRepeatsTheCue`.
