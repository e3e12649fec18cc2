# Open in part: a cue that a load adds just after a power loss can miss its timecode

**Found by** the simulator (seeds 40018154, 41018287 and 60091444).

**Symptom.** Timecode rolls through a power loss of the whole rig, and a show is loaded 0.2 s after the restart. A cue of the new show whose
trigger was about 1 s ahead never ran. Its state appeared at the next start or jump of the timecode.

**Cause.** The [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) had taken the sequence up to 3 s past the source.
The update or start after a load began at that offset, so the new cue counted as before the position.

**Fix.** They now begin after the last step that really ran, or at the source's position if that is later. The three seeds pass.

**Tests.** `ChaseInterruptionTest.CueThatALoadAddsWithinTheLeadOfAClockSkipRuns` and `...RunsAfterAnArm`, both seen to fail without the fix.

**Open.** The added cue still does not run if another cue of its list, on the same or a later frame, has already run early in the skip.
Seeds 72016867 and 72025272 showed this in a later sweep. A disarm and an arm give its state.
`KnownBugChaseTest.CueThatALoadAddsBeforeACueThatRanEarlyRuns` is an expected failure.

If the two cues play on one layer, no fix can run each once and end with the later clip. For cues on different layers, an anchor would have to
carry steps before its first offset, which changes the log format, playback and the verifier. That was not built. Two attempts were:

| Attempt | How it failed |
| --- | --- |
| Begin at the source's position | It [repeated the cues that had run early](timecode-cue-rearmed-after-running-early.md). |
| Let such a load restart the chase, which restores the added cue's state | In two scenarios the clip appeared, but the load changed a running chain, and brought back the clips that a Stop had removed. |
