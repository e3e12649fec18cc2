# Timecode cues ran early after the show clock skipped

**Found.** By a model reviewer. After a power loss of the whole rig, cues run early, while the rig is muted.
They ran again on time if the source was not read within 1 s, and still do if the skip exceeds 3 s.

**Cause.** Armed steps run in the skipped frames, and the leader then cannot tell the skip from a backward
jump.

**Fix.** [A new era ends the sequence, and its first reading locates](../timecode-eras.md).

**Test.** `ChaseEraTest.CuesOfTheSkippedFramesRunOnTime`.
