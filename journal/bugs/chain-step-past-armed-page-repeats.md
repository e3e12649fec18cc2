# Open: A step of a triggered chain can run twice if the chase is interrupted as it starts

**Found by** the simulator (seeds 40023484 and 41014948), in lists of over 600 cues.

**Symptom.** A fault defers a pause or a disarm that closely follows a start of the timecode. A cue runs before it, and again after the next start.

**Cause.** `update_reached_offset` limits the offset that a sequence has reached to the end of its anchor's triggers. A chain's later
steps can lie beyond that end. If the sequence passes it before the next anchor, such a step runs but does not count as passed, and
the next start carries it again.

**Why it is open.** No fix was built. Without the limit, the triggers beyond that end would count as passed and never run. An exact fix
needs two offsets in a start, one for triggers and one for the steps of earlier chains.

**Test.** `KnownBugChaseTest.StepBeyondTheArmedTriggersRunsOnceAcrossADeferredPause` is an expected failure.
