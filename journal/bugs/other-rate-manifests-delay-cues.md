# Versions for another frame rate delayed the cue after each invalid request
Fixed before its release. **Found by** an independent model tester of the operator's tools. A regression of [the check of the frame rate](version-for-another-frame-rate.md).

**Symptom.** A voter had 4 such versions of 3,000 clips. A cue that followed a misspelt asset took 30 to 76 ms, not 2 to 6 ms, and was deferred by 1 to 3 frames.

**Cause.** The voter skipped those versions without remembering them, so each unknown name parsed them again while the control thread waited.

**Fix.** `MediaNameLoader` remembers every version that it has read. The tester's 7 cues then took 3 to 8 ms.

**Cost.** None known.

**Test.** `test_voter_reads_a_manifest_for_another_frame_rate_only_once`.
