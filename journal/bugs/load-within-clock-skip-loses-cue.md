# A cue that a load added just after a power loss missed its timecode

**Found by** the simulator (seeds 40018154, 41018287 and 60091444).

**Symptom.** Timecode rolls through a power loss of the whole rig, and a show is loaded 0.2 s after the restart. A cue of the new show whose
trigger was about 1 s ahead never ran. Its state appeared at the next start or jump of the timecode.

**Cause.** The [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) had taken the sequence up to 3 s past the source.
The update or start after a load began at that offset, so the new cue counted as before the position.

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

Beginning after the last step that had run still lost a cue before that step. Letting the load restart the chase changed running chains.

**Tests.** `ChaseEraTest.CueThatALoadAddsBeforeACueOfTheSkippedFramesRuns` and `ChaseInterruptionTest.CueThatALoadAddsWithinTheLeadOfAClockSkipRuns`.
