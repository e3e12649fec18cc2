# Open: a new leader can prefer a timecode reader that missed a jump

**Found by** the simulator (seed 50008558), and diagnosed from its trace by an independent model reviewer.

**Symptom.** The source jumps back, a follower loses two reports of the first reader, and the leader crashes within 100 ms. That follower leads, logs a start with
the old origin, and logs the jump again 200 ms after the reader's last confirmed frame. One cue ran an extra time.

**Cause.** `TimecodeTracker::select_reader` takes the rolling reader of the lowest rank, even if another has confirmed a jump since that reader's last frame.

**Why it is open.** No fix was built. The reviewer proposed ranking such a reader last.

**Expected failure.** `KnownBugSeedTest`.
