# A Stop during a pause brought the timecode clip back

**Found.** By an independent model tester of the cue lists, on real processes. The Stop was acknowledged, and
the clip played on.

**Cause.** Ending a pause started the chase as a jump does, with every layer restored. A Stop or Stop cue
before the pause was undone likewise.

**Fix.** Such an anchor has a `resume_offset`. A clip from before it is restored only where its asset is still
playing. Older entries lack the fields and keep their meaning. A manual fade or seek of a timecode clip
needed [another fix](resume-undoes-manual-fade.md).

**Test.** `StopDuringAPauseLeavesTheLayersEmptyUntilTheNextCue`,
`ResumeRestoresTheCuesOfThePauseButNoStoppedClip` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to
fail without the fix.
