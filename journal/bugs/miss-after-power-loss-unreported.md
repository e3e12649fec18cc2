# A cue that was missed just after a power loss raised no alarm

**Found by** a model tester of the core. A regression of [the fix for false misses](shown-cue-reported-missed.md).

**Symptom.** The rig lost power just before a cue's frame, and the sink lost its disk. The next sink reported nothing.

**Cause.** It skipped the cues just after the voters' stored tick, because they may have been shown.

**Fix.** It raises `cue_unverified` for the cues of those 1.3 s. No node can judge them: a power loss just before the frame and one just after it leave the same state.

**Cost.** One more alarm code, which can name a cue that was shown.

**Test.** `MissJustAfterAPowerLossIsReportedAsUnverifiedWithoutTheSinksDisk`.
