# The frame check required a trim during a loss of quorum

Fixed. **Found by** the simulator, in seed 20034363: a cue ran 32 ms early, at 24 fps. The error was in the checker.

**Symptom.** The source was delayed by 15.5 ms at 4.57 s, which counts as jitter for 32 timecode frames, until 5.6 s. The quorum was lost from
5.58 s to 6.95 s. The cue ran in frame 159, and the trim followed in frame 167.

**Cause.** `TimecodeChecker` ended its jitter allowance at a fixed time, although the trim that ends the error needs a leader.

**Failed attempt.** Every sample during a fault inherited the allowance. An independent review rejected that, because it also excused a
leader that could have trimmed.

**Fix.** An allowance that has not ended is extended while no leader exists, plus the time that the chase needs to lock.

**Tests.** `TimecodeTrimTest`, which also shows that a fault with a leader excuses nothing.
