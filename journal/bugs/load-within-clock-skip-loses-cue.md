# Open: A cue that a load adds just after a power loss can miss its timecode

**Found by** the simulator (seeds 40018154 and 41018287).

**Symptom.** Timecode rolls through a power loss of the whole rig, and a show is loaded 0.2 s after the restart. A cue of the new show whose
trigger is about 1 s ahead never runs. Its state appears at the next start or jump of the timecode.

**Cause.** The [skip of the show clock](timecode-cue-repeats-after-long-clock-skip.md) has taken the sequence up to 3 s past the source.
The update or start after a load begins at that offset, so the new cue counts as before the position.

**Why it is open.** An earlier version began at the source's position, and [repeated the cues that had run early](timecode-cue-rearmed-after-running-early.md).
An exact fix must tell which cues of the new show those were, although a load can renumber them. It was not built. The load must arrive
before the source has made up the lead.

**Test.** `KnownBugChaseTest.CueThatALoadAddsWithinTheLeadOfAClockSkipRuns` is an expected failure.

Seed 50087201 of `KnownBugSeedTest` appears to be this bug too. There the source had located ahead and jumped back by 2.6 s, which counts as rolling through the outage.
