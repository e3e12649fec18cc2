# A short backward jump during a power loss armed no cue again

**Found by** the simulator (seeds 60052533 and 80002598).

**Symptom.** The source jumps back while the whole rig restarts, in the seed by 1.4 s. The cues between the two positions do not run again. Their
state stays until the timecode has passed them, so the picture is ahead for under 3 s. Later cues run on time.

**Cause.** The [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) and the jump both put the sequence ahead of the source, in the
seed by 2.5 s together. Below 3 s the chase takes that lead for the skip alone, so that no cue runs twice.

**It needs no power loss and no skip.** In seed 80002598, at commit 7daf18b, every process crashes within 13 ms and no host reboots. The new era starts
at 5.151 s, with its clock 0.15 s behind. The source jumps back by 1.6 s at 5.202 s, two timecode frames later, before the leader has logged a reading
of that era. The start at index 228 moves the origin by 88 frames and begins at offset 219556, after cue 38 (offset 219551). That cue ran in frame 293, and
does not run in frame 381. The leader knows only that the era is new, not how far it skipped, so the whole 3 s can hide a jump. The README had said 2 s.

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

**Tests.** `ChaseEraTest.ShortBackwardJumpDuringTheOutageRepeatsTheCue` and `BackwardJumpBeforeTheFirstReadingAfterACrashRepeatsTheCue`.
