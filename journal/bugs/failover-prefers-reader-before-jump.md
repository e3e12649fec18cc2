# A new leader followed a timecode reader that had missed a jump or a stop

**Found by** the simulator (seed 50008558), and diagnosed from its trace by an independent model reviewer.

**Symptom.** The source jumped back, a follower lost the first reader's reports, and the leader crashed within 100 ms. That follower led, logged a
start with the old origin, and logged the jump again 200 ms later. One cue ran an extra time. A scenario showed a second form: after a
lost report of a stop, the new leader started the chase again and ran cues although the source stood still.

**Cause.** A reader counts as rolling for 200 ms after its last frame. The chase compared that frame with the log, although the log held a
later reading.

**Fix.** A start needs a frame that is later than the reading of the list's last start, jump or stop. The reviewer had proposed ranking such a
reader last, which needs a second reader that saw the change.

**Cost.** After such a failover the list gets no anchor until a later frame is confirmed or the reader times out, at most 200 ms. A resume
directly after a start waits for the next timecode frame.

**Tests.** `ChaseInterruptionTest.NewLeaderIgnoresAReaderThatMissedAJump` and `NewLeaderIgnoresAReaderThatMissedAStop`, both seen to fail without the fix.
