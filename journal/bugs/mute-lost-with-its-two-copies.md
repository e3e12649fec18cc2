# Open: a mute is lost with the sink's disk while its only voter is down

**Found by** the simulator (seed 70004322).

**Symptom.** A voter acknowledged a mute while the other two were down. Then that voter crashed and the sink lost its disk. The sink started with the other
two voters, and presented unmuted. Mute again; the state also returns with that voter.

**Cause.** A mute needs no quorum, so it can be acknowledged with two copies. The sink waits only for a majority of the voters.

**Trace.** At commit 7daf18b the seed fails with "tick 38 has muted=false". Voter 2 acknowledges the mute at 0.568 s, while voters 0 and 1 are down. They restart at
0.574 and 0.576 s with the old value. At 0.602 s voter 2 stops and the sink's disk is replaced. At 0.711 s the sink takes the old value from voters 0 and 1.

**Expected failure.** `KnownBugIsolatedSinkTest.MuteSurvivesTheSinksDiskWhileItsOnlyVoterIsDown`.

**Why no fix exists.** If the mute reached no other node, every running node has the same state as if it had never been sent. To stay black here, a sink without its
disk would have to start muted whenever one voter is down, which breaks the promise that a replacement keeps the picture. The alternative is to acknowledge no mute
without a quorum. In the seed, the three voters ran together for under 30 ms, so faster copying would only narrow the window.
