# A step of a triggered chain ran twice if the chase was interrupted as it started

**Found by** the simulator (seeds 40023484 and 41014948), in lists of over 600 cues.

**Symptom.** A fault deferred a pause or a disarm that closely followed a start of the timecode. A cue ran before it, and again after the next start.
A scenario showed the same after a power loss.

**Cause.** The next start continued at the offset that the sequence had reached, which was limited to the end of its anchor's triggers. A chain's
later steps can lie beyond that end. Such a step ran but did not count as passed.

**Fix.** The voters track the offsets of the armed steps, and a start continues after the last one that ran. A sequence that still has a step
beyond the new position loses it first, as it already did for triggers.

**Cost.** A trigger that was not yet armed and precedes that step does not fire. The start restores its state, as for a cue that falls in a pause.
Firing it late would put its clips over those of the later step. Each voter keeps 16 bytes per armed step, in two copies. No format changed.

**Tests.** `DenseChaseTest.StepBeyondTheArmedTriggersRunsOnceAcrossADeferredPause` and `StepBeyondTheArmedTriggersRunsOnceAcrossAClockSkip`, both seen to
fail without the fix.
