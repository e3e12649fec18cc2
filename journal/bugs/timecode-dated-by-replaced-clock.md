# A timecode cue ran twice after the voters had followed a replaced sink

**Found by** the simulator (seed 30049821).

**Symptom.** The restarted voters took their time from a replaced sink, and stepped to its successor's clock 0.2 s later. The leader
then moved the anchor 6 frames earlier and 9 frames later, and a cue ran again.

**Cause.** The first of those anchors used readings that the other clock had dated. Against it, the correct readings were a backward
jump. The chase ignored only readings from before the era's start, and the successor's era was the older one.

**Fix.** A voter discards its rolling readings when its era changes. A report has no era, so a reader whose voter keeps the other clock for
three more timecode frames could still move the anchor; no run has shown that.

**Cost.** The source must be confirmed again, which takes three frames. Armed cues continue.

**Test.** `TimecodeTrackerTest.NewEraDiscardsOnlyRollingReadings`. The seed failed without the voter's call and passed with it; there is
no scripted scenario.
