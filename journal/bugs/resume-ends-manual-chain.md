# Pause and resume discarded a manual GO in a chased list

**Found.** By an independent model tester of the cue lists, on real processes. An acknowledged GO with a
pre-wait never ran.

**Cause.** A start anchor ended every chain of its list, and replaced manual clips on timecode layers.

**Fix.** A resume ends no chain and keeps manual clips. A start or jump ends only chains that timecode also
triggers; keeping those too would run their cues twice. The new log fields `resume_offset` and `is_manual`
select this.

**Test.** `ManualChainSurvivesAResumeAndAJump`, `ResumeKeepsAManualClipOnATimecodeLayer` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix.
