# Open: a host or disk that both players share is one point of failure

**Found by** the benchmarks, which run all 96 players on one machine: in [a whole night](../whole-night.md), in bursts on a stalling host, and with
40 GB of media on one disk.

**Symptom.** While the host stalls, a surface is blank for more than 2 ticks, and cues are deferred or not acknowledged. Verifying media on
the shared disk delays the other players' reads. No surface shows a wrong frame.

**Why no fix exists.** A takeover needs a player that runs and can read while its partner cannot. If both are stopped, nobody renders the frame.
Rendering far ahead would hide a stall, but a cue must appear within 50 ms.

**Not measured.** A rig with one machine and disk per player.

**Expected failure.** `StallOfAHostWithBothPlayersBlanksAtMostTwoTicks`. A slow disk is in [cold media](cold-media-blanks-cue-start.md).
