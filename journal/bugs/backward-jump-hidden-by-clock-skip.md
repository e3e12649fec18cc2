# Open: a short backward jump during a power loss arms no cue again

**Found by** the simulator (seed 60052533).

**Symptom.** The source jumps back while the whole rig restarts, in the seed by 1.4 s. The cues between the two positions do not run again. Their
state stays until the timecode has passed them, so the picture is ahead for under 3 s. Later cues run on time.

**Cause.** The [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) and the jump both put the sequence ahead of the source, in the
seed by 2.5 s together. Below 3 s the chase takes that lead for the skip alone, so that no cue runs twice.

**Test.** `KnownBugChaseTest.ShortBackwardJumpDuringAPowerLossRepeatsTheCue` is an expected failure.

**Why no exact fix exists.** No node reads the source during the outage, and only the wall clocks measure its length. A jump of 1 s with right wall clocks
gives the nodes the same disks, clocks and readings as no jump, an outage that is 1 s shorter, and wall clocks that gained 1 s. The cue must run
again in the first case and must not in the second. Trusting the wall clocks would choose the other error; that was not tried.
