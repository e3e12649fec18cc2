# Getting a burst of 200 cues inside the lead

All runs: 48 surfaces, `burst_array`, 16 to 30 bursts, one run each, on a virtual machine with 8 AMD
EPYC cores that other tenants disturb. A UDP round trip to 96 sleeping processes took 2.1 to 2.6 ms
at p50 there, and 3.2 to 9.9 ms at p99. Differences below about 3 ms are noise.

| Step | On time | Acknowledgement p50 | Player CPU | Sink CPU |
| --- | --- | --- | --- | --- |
| First version | 7% | 228 ms | 3.3% | 34% |
| 1. No polling for a late release; media needs cached and merged per layer | 75% | 29 ms | 1.7% | 20% |
| 2. Deferred delivery; compact cues; one buffer per slice; Poly1305 | 100% | 18 ms | 1.9% | 9% |
| 3. Cue summaries; 16 KiB chunks; static protobuf and libsodium | 100% | 17 ms | 1.8% | 9% |

Player CPU excludes decoding but includes start-up, which is about half of it in such short runs.
The changes within a step went in together, so their separate gains were not measured.

## The estimate was wrong by a factor of four

The plan allowed 1.5 µs per entry and player, so 0.3 ms per player and burst. A trace showed 1.1 ms.
The profile was flat, with `__errno_location` and `__tls_get_addr` among the top 30 symbols: each of
96 processes wakes with cold caches and a cold TLB, and pays per page touched, not per instruction.
One `sendto` with its encoding costs 34 µs when cold. Benchmarks in a warm loop mislead here.

## Step 1: a feedback loop

A player with an unreleased cue asked other nodes for the release every 3 ms, and recomputed its
media needs on each wake-up. Players run under `SCHED_FIFO`, and a sync needs a kernel worker that
does not. So waiting players starved the sync that they were waiting for, until the leader concluded
that its disk was slow and handed over. A player now asks once per tick, and only after the cue's
frame is due.

## Step 2: do not wake a process that will wake anyway

Each cue woke 96 players twice, and each tick woke the sink 96 times. But only one player per surface
must hold a cue, only addressed surfaces must confirm it, and a record is judged by its kernel
timestamp whenever it is read. Each node now has a second socket on which it never waits. The standby
gets entries and releases there and reads them at its next tick, which is when it needs them. If the
on-air player has not answered 2 ms after the commit, the sink wakes both.

The cost: if the on-air player dies between hold and render, the standby loads the cue's media in the
tick that needs it. The change also introduced a livelock
([simulator findings](simulator-findings.md), 7).

## Step 3: what a player still spends on a burst

Receive and authenticate 124 µs, read entries 75, list media 15, load media 71, send 47. A summary of
frame and surface mask beside each entry lets a player skip decoding three cues in four.

## Scheduling classes

| Players | Commit, median | Release, median | Note |
| --- | --- | --- | --- |
| `SCHED_FIFO` (chosen) | 6.2 ms | 6.4 ms | A sync that overlaps a tick waits for all players |
| `SCHED_BATCH`, nice -10 | 3.6 ms | 8.4 ms | Syncs are prompt, holds are not |

Normal scheduling and pinning each player to one core were no better before step 2 (29 and 34 ms
against 29), and pinning with `SCHED_BATCH` gave 5 defective ticks. `SCHED_FIFO` stays because it
also protects ticks from other programs.

[Later work](cue-path-latency.md) halved these times.

## Pacing the batches

The demo then blanked one surface for one tick, outside any host stall, during 200 separate cues in
100 ms. Natural batching had been expected to bound the work, but the voters outrank the players and
are rarely behind, so they passed each cue on alone and starved rendering. The leader now spaces its
batches: 0.7 ms after a quiet period, growing to 4 ms. A token bucket was rejected on paper, because
it spends its tokens on the first few cues of a burst and makes the rest wait.

| 2,000 separate cues per second for 2 s | On time | Not acknowledged | Defective ticks |
| --- | --- | --- | --- |
| Without pacing | 0% | 883 | 44 |
| With pacing | 99.95% | 0 | 3 |

`burst_separate` did not change (p50 19.9 and 20.0 ms). Ten times the arena's cue rate still
saturates 8 cores that run all 102 nodes.
