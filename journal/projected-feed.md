# Sending a player only its own actions

## Problem

Every player received every entry: 12 datagrams per burst of 200 at 48 surfaces. Over a slow link 60%
of the cues were deferred ([separate machines](separate-machines.md)). At 512 surfaces a burst of 2,000
would have been 400 MB.

## Options

| Option | Why not |
| --- | --- |
| Own actions first, the full log later | The same bytes, only later |
| Do not wake unaddressed surfaces | Every fourth cue addresses all of them, so p99 would not move. A surface that receives nothing would go blank instead of delaying cues. |
| **Only a projection, with the same positions** | Chosen |

A cue for other surfaces costs one byte, and an action about four. Holds, releases and snapshots did not
change, because they name positions.

The price is that players can no longer restore the log. A sink that resumes from a player presents
at once, but serves nobody and stores nothing until a voter has sent it the complete entries.

## Scaling it

Runs on 32 AMD EPYC cores, 4 to 30 bursts each, one run per cell. Times are acknowledgement p50.

| Version | 128 surfaces, array of 1,000 | 512 surfaces, 2,000 cues, 50 µs of decoding |
| --- | --- | --- |
| First projection | 22.4 ms, 92.7% on time | Nothing acknowledged, 12 elections |
| 1. Shared stream, runs of surfaces, leader feeds nobody | 25.4 ms, 75.6%, with 1.1 s of host stalls | 18% acknowledged, 6.3 s, 10 elections |
| 2. Bounded serving, timeouts scaled to the rig | 19.3 ms, 100% | All acknowledged, 139 ms, 1 election |

The first row's 512-surface run used arrays, the others separate requests.

**Step 1.** The first version tested every action for every surface: 50 ns each, so 2.7 ms on the leader
at 128 surfaces, between two trains of its own entries. A projection is now a copy of what all surfaces
share, with only that surface's cues replaced. A bitmap of 512 surfaces took 64 bytes per action; runs
take 3 for all of them.

**Step 2** was the real cause, and I had not suspected it. A push to 1,024 players takes longer than the
3 ms fetch timeout. So they fetched, each fetch decoded 1,000 entries, and single steps of the sink and
the voters lasted up to a second. That is a defect at any size, because a late sink is a late tick. A
node now keeps its last projection, and spends a bounded share of its time on fetches.

512 surfaces still miss the lead. With 200 µs of decoding a player needs about 450 µs per tick, which is
86% of 32 cores before any cue, and the sink takes 5 ms per tick to read 1,024 records. Bursts of 20
were all on time there, with 3 defective ticks.
