# A resume undid a manual fade of a timecode clip

**Found.** By the model that fixed the other effects of a resume, from reading, and then shown in the simulator. A
manual fade, seek or pause of the clip was lost.

**Cause.** A resume gave a timecode clip that was still playing its whole played-through state.

**Fix.** A layer records whether timecode was the last to set its position, and its fade. The restore of a resume leaves
a part that was set by hand, unless a cue in the pause has changed it. Comparing values or frames in place of the flags
was rejected: a trim or a late step looks like a manual seek. Cost: two flags per layer. Older entries lack the fields
and keep their meaning.

**Test.** `ResumeKeepsAManualFadePauseAndSeekOfATimecodeClip` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to
fail without the fix, and `CueThatFallsInAPauseOverridesAManualFadeAndSeek`.
