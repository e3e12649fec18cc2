# Figures of earlier commits

The manual had these until it was reduced to [the figures of one commit](release-figures.md). They are from 0.1.0 to the
middle of 0.3.0, and from rigs with one sink unless they say otherwise. "Current" and "now" mean the commit that a section names.
The comparison with etcd used Cuelock's acknowledgement and fixed etcd timers.

## Summary at the time

At 48 surfaces, a cue is acknowledged in about 3 ms and a burst of 200 in 6 to 9 ms. Every cue of
300 bursts was on time on a quiet host, but not on one that stalled. Most targets against etcd, and some for larger rigs and overload,
are missed. So is the lead for [bursts on 40 GB of media](#recovery) on one disk.

Unless stated otherwise, all nodes ran on one virtual machine: 32 AMD EPYC cores, 128 GiB, one ext4
disk, Linux 6.18, real-time priority. The rig has 48 surfaces, 5 voters, 60 fps and a 3-frame lead.
Each figure is from one run: of a development build shortly before commit 8d3599e up to the section on the baseline, and of 0b91d8a after it, unless it
says otherwise. Rows marked 0.2.0 are from that version on such a machine, with at most 52 ms of host stalls; their latencies are the medians of three runs. The verifier found no violated promise. [Benchmarks](../docs/results/benchmarks.md) defines the
scenarios and figures. With fewer than 100 bursts, the p99 is the maximum.

## Targets at 48 surfaces

| Measurement | Target | Result | Met |
| --- | --- | --- | --- |
| `burst_separate` on a quiet host, 300 bursts in all (0.2.0) | 99.99% on time; no defective tick | 100%; 0 defective ticks; acknowledgement p50 8.0, p99 9.7 ms | Yes |
| 1,000 bursts, in three runs on a host that stalled for 0.2, 17 and 56 s | The same | 99.90%, 93.45% and 84.53%; 2, 437 and 1,029 defective ticks, all in those stalls; p99 9.9, 686 and 1,044 ms; 0, 1,690 and 5,800 cues unacknowledged | **No** |
| `single_cue` and `burst_array` (0.2.0) | On time | 100%; acknowledgement p50 3.3 and 6.5, p99 5.0 and 8.6 ms | Yes |
| Single cue p50 against the [roofline](../docs/results/comparison.md#roofline) | 1.5x | 1.57x: 3.3 against 2.10 ms, a roofline without the sink's sync | **No** |
| Cue to screen, leader killed in a burst (0.2.0) | 5 frames, no refusal | At most 3.6 frames and no refusal | Yes |
| Blank ticks in `primary_kill` | 2 | 0 in each of 20 trials (0.2.0); earlier, at most 2 in two runs with 5 and 7 s of host stalls | Yes |
| From the start of a killed sink to its first frame ([40 restarts](sink-recovery.md) under load, with and without its marker and disk) | 250 ms | 59 to 111 ms; 164 to 250 ms after 45,000 cues | Yes |
| Elections without a fault | At most 2 frames each | None, except on a stalling host and with real media (commit 23ab1b5): 33 per hour with 4 GB, at no cost; 102 per hour with 40 GB, at up to 8 frames | **Not with 40 GB** |

The roofline's terms are hop 0.061, sync 0.31, feed 0.47 and release 0.87 ms.

## A whole night

[`full_show`](../docs/results/benchmarks.md#a-whole-night) ran for 130 minutes, not three hours, with 29,326 console cues,
4,480 timecode cues and 131 faults. The virtual machine had 8 AMD EPYC cores, 31 GiB and one disk with the 40 GB of
media. It stalled for 29 s in all.

| Measurement | Target | Result | Met |
| --- | --- | --- | --- |
| Violated promises | 0 | 0; no split, rewound, skipped or wrong tick in 468,149 | Yes |
| Blank ticks | 0 | 184, and 6 more that were only late. [All](whole-night-defects.txt) were in host stalls, 186 of them within [one 25 s interval](whole-night.md#an-interval-of-stalls). A surface was blank for more than 2 ticks 62 times. | **No** |
| Memory at the start, middle and end, MiB | Flat | Players 19.5, 19.5, 20.3; voters 21.3, 24.6, 24.6; sink 21.1, 25.8, 27.8 | Within 7 MiB |
| `cuelock verify` speed | 100 times real time | 290 | Yes |
| `cuelock verify` memory | 256 MB | 185 MiB | Yes |

A voter's step comes with a restart. The sink still grew in the second half, but had only 30 MiB [after 900,000 cues](#overload). 94.5% of the cues were on time; most
faults are injected during a burst. 114 were not acknowledged. 6 elections had no injected fault. The empty standby
verified its media in 206 s.

## Against etcd

[`scripts/compare`](../docs/results/comparison.md) compares Cuelock's acknowledgement with the one-way delivery of
etcd 3.4.23 to 96 watchers. Times are in ms. Brackets give etcd's heartbeat interval and election timeout.

Two of six runs were complete, with 0.06 and 0.47 s of host stalls. The table has the quieter one, and the ratio of the other.
In the remaining four, the host stalled for 86 to 109 s, and unacknowledged cues made most rows invalid.

| Measurement | etcd | Cuelock | Ratio | Other run | Target | Met |
| --- | --- | --- | --- | --- | --- | --- |
| 200 separate requests, p99 | 74.7 | 9.0 | 8.3 | 9.7 | 10 | **No** |
| 200 cues in one request, p99 | 11.2 | 7.6 | 1.5 | 0.6 | 3 | **No** |
| Single cue, p99 | 4.5 | 5.3 | 0.8 | 0.8 | 3 | **No** |
| 200 cues over one second, p99 | 4.3 | 4.8 | 0.9 | 0.7 | 3 | **No** |
| Leader killed, gap p50 / maximum [5/25] | 35.4 / 67.2 | 21.8 / 23.4 | 1.6 / 2.9 | 1.4 / 1.6 | 3 | **No** |
| The same [2/10] | 18.5 / 22.5 | 21.8 / 23.4 | 0.8 / 1.0 | 0.8 / 0.9 | 3 | **No** |
| Leader paused [5/25] | 32.2 / 77.4 | 24.9 / 27.0 | 1.3 / 2.9 | 1.2 / 2.0 | 2 | **No** |
| The same [2/10] | 17.5 / 34.5 | 24.9 / 27.0 | 0.7 / 1.3 | 0.6 / 1.1 | 2 | **No** |
| Leader cut off [5/25] | 31.8 / 40.8 | 27.6 / 29.2 | 1.2 / 1.4 | 1.5 / 1.2 | 2 | **No** |
| The same [2/10] | 16.2 / 22.8 | 27.6 / 29.2 | 0.6 / 0.8 | 0.6 / 0.7 | 2 | **No** |

etcd delivered 99.64% of the separate requests on time. In the other latency
runs, both systems had 100%. Neither had an election without a fault, even at 2/10 ms.

An acknowledgement needs two syncs and two rounds of 48 wake-ups; etcd's delivery needs one sync and one
fan-out. A third of etcd's single-cue p99 is 1.5 ms, which is below the roofline of that path.

## Against the baseline

The commit in `bench/BASELINE` and the current one alternated for three runs each. A cell has the median
run, and the worst in parentheses. Times are in ms. In the current commit's worst run, the host stalled for 3.8 s,
with 147 defective ticks and 94 unacknowledged cues. Another had one defective tick, also in a stall. The baseline's runs had no long stall and no
defective tick. Except in that worst run, all cues without a fault were on time.

| Scenario | `--bursts` | Figure | Baseline | Current |
| --- | --- | --- | --- | --- |
| `single_cue` | 1,000 | p50 | 3.4 (3.9) | 2.8 (3.0) |
| | | p99 | 5.6 (6.2) | 5.6 (61.6) |
| `burst_array` | 30 | p50 | 8.8 (9.3) | 5.9 (5.9) |
| | | p99 | 10.2 (10.9) | 7.0 (8.7) |
| `burst_separate` | 30 | p50 | 9.4 (10.3) | 7.4 (7.9) |
| | | p99 | 12.5 (12.6) | 8.6 (12.2) |
| `burst_spread` | 5 | p50 | 3.3 (3.4) | 2.9 (3.3) |
| | | p99 | 5.1 (5.6) | 5.2 (1,260) |
| `leader_kill` | 5 | Gap p50 | 26.9 (27.8) | 20.7 (22.4) |
| | | Maximum gap | 28.5 (29.3) | 22.3 (23.4) |
| | | Most frames to screen | 3.87 (4.87) | 3.59 (3.59) |
| | | On time | 65.55% (55.44%) | 87.27% (68.33%) |

## On 8 cores

Under `taskset -c 0-7`, no tick was defective. 99.6% of the single cues and all others were on time.

| Scenario | `--bursts` | Acknowledgement p50 / p99 | CPU of a player apart from decoding / leader / sink |
| --- | --- | --- | --- |
| `single_cue` | 1,000 | 3.2 / 9.0 ms | 1.2% / 15% / 26% |
| `burst_array` | 60 | 7.4 / 13.6 ms | 0.8% / 6% / 6% |
| `burst_separate` | 60 | 10.2 / 15.7 ms | 0.9% / 7% / 7% |
| `burst_spread` | 10 | 4.2 / 11.0 ms | 1.7% / 28% / 41% |

## A 2-frame lead

The goal for `--lead-frames 2` is 99.9% on time. It is met only with a render window.

| `--render-window-us` | `single_cue` | `burst_separate`, 60 bursts | `primary_kill`, 5 trials |
| --- | --- | --- | --- |
| 0, a whole tick | 61.80% | 56.66% | 62.33% |
| 8000 | 100% | 100% | 100% |

No run had a defective tick, and five kills caused five takeovers. The default stays at 3 frames,
because a player survives only a stall that is shorter than its render window.

## Scale

| Rig and load | Target | On time | Acknowledgement p50 / p99 | Defective ticks | Met |
| --- | --- | --- | --- | --- | --- |
| 128 surfaces, 16 consoles, 60 arrays of 1,000 | 99.9%; no defective tick | 100% | 19 / 22 ms | 0 | Yes |
| The same as separate requests | The same | 100% | 24 / 32 ms | 1, outside host stalls | **On time only** |
| 512 surfaces, 32 consoles, 10 bursts of 2,000 requests | 99%; no split or wrong tick | 0% | 188 / 214 ms | 99 of 293: 97 blank, 2 late, 0 split, 0 wrong | **No** |

At 512 surfaces, 3,126 of 20,000 cues were
not acknowledged, and there were 6,104 takeovers and 175 dark intervals. That rig exceeds one machine:
1,024 players need about 450 µs per tick each, which is 86% of 32 cores before any cue. The sink also
takes about 5 ms per tick to read their records, and 100 single cues per second saturate its core.

![Latency, and CPU of the leader and the sink, from 12 to 512 surfaces](sweep.svg)

In this `scripts/sweep` of commit 0bfcac5, every cue was on time and no tick was defective up to 128 surfaces. At 512,
31.2% of the single cues and 95% of the arrays of 200 were on time, with 33 and 5 blank or late ticks.

## Overload

| Measurement | Target | Result | Met |
| --- | --- | --- | --- |
| `sustained_rate`, 20,000 cues/s for 45 s | 99.9% on time | 99.91 to 99.93% in three runs (a100f87), and 99.84% in a fourth (833a126); p50 6.1 and p99 9.4 ms in that one. 0 defective ticks | **In three of four runs** |
| Memory in that run | Flat | At the start, middle and end: voters 21, 39 and 50 MiB; the sink 20, 29 and 30 | **Not the voters** |
| `console_flood`, 100,000 cues/s | Quick refusals; no defective tick | About 25,000 cues/s acknowledged and the rest refused, p99 3.6 ms; 0 defective ticks | Yes |
| The other console in that run | No delay | p99 4.5 ms alone, 13.9 ms with the flood on its voter, 11.3 ms on another; at least 99.5% on time in every run | **No** |

`console_flood` has the medians of three runs. In a fourth, the host stalled for 18 s: 216 ticks were
defective, all in those stalls, and 55% of the other console's cues were on time.

## Separate machines

Commit 72696c7 at 48 surfaces on the [emulated slow network](../docs/results/slow-network.md), on 32 AMD EPYC cores. Each range is that of two runs with at most 0.8%
steal time. They had no blank, takeover, unacknowledged cue or election without a fault. In a third run the host took 21 to 34% of the CPU time:
at most 16% of the cues were on time, and each row without a fault had thousands of blanks.

| Load per run | On time, % | Worst, ms | Acknowledgement p50, ms | The sink's datagrams per surface and tick |
| --- | --- | --- | --- | --- |
| 70 bursts of 200, as six arrays | 98.5 to 100 | 53 | 29 | 3.2 |
| The same as separate requests | 97.5 to 99.1 | 55 | 30 to 31 | 3.2 |
| 200 cues/s for 17 s | 99.6 to 100 | 68 | 20 | 7.3 |
| 1,400 cues/s for 8 s | 99.97 to 99.98 | 52 | 35 | 7.4 |
| 14,000 cues/s for 3 s; all of them ran | 85 to 99.3 | 69 | 39 to 40 | 7.4 |
| 1,400 cues/s at 40 µs per packet, which [defers](../docs/internals/cue-path.md#messages) them | 4.5 to 4.8 | 70 | 45 | 4.9 |
| 200 cues/s beside a surface that stalls 80 ms of every 100 | 99.6 to 99.9 | 67 | 20 | 7.3 |

The target is 99.9%. In one run of four faults each, the worst cue took 76 ms when the leader died silently or stalled, 64 ms when it could only
receive, and 99 ms when it could only send. The target is 90 ms.

**78 virtual machines** of two cores miss the target of 99%. Their round trip was 3.1 to 3.6 ms, a packet cost about 42 µs, and the worst voter or sink lost 13 to 32% of its CPU time.
Players shared hosts. A row is one run unless stated; the [journal](sink-exclusion.md#separate-machines-again) has the phases.

| Surfaces, sinks | Load | On time, % | Not acknowledged, % | Ticks with a blank surface | Worst, ms |
| --- | --- | --- | --- | --- | --- |
| 48, 4 | `show_traffic`, 15 s | 20 | 0.9 | 28 | 297 |
| 48, 6 | The same | 45 | 0.7 | 14 | 338 |
| 48, 6 | 38 s, in which three sinks and then a rack failed for 2 s each | 42 | 0.7 | 52 | 260 |
| 48, 4, on another 58 machines with 2 to 15% steal time | 200 cues/s for 8 s, three runs | 42 to 58 | Up to 1.5 | 1 to 12 | 336 |
| The same | 25 bursts of 200, three runs | 35 to 52 | Up to 1.7 | 0 to 4 | 174 |
| 128, 8 | `tour`, 10 s, before a fix of the backoff | 2 | 32 | 131 | 1,054 |

**On loopback,** bounding the sink's messages slows some acknowledgements. In two runs of that commit, with up to 2.7% steal time, every cue at 48 surfaces was on time:

| Load | Acknowledgement p50 / p99, ms | With the cue path of 0.2.0 |
| --- | --- | --- |
| Single cues, 10 ms apart | 3.0 to 3.7 / 9 | 3.2 to 3.6 / 5 |
| 200 requests at once | 9.1 to 9.9 / 13 to 21 | 8.3 to 8.7 / 10 to 11 |
| 200 cues/s | 5.1 to 5.3 / 26 to 28 | 3.7 to 3.8 / 6 to 8 |

With 128 surfaces and arrays of 1,000, 55 and 92% were on time, against 83 and 88%. The other sections of this page predate this cue path.

## Recovery

At 48 surfaces on the 32-core virtual machine. The first four rows and the memory with
1,000,000 cues are from commit 0b91d8a; those with large media are from commit 23ab1b5. Every run passed verification. The ratio is the acknowledgement p99 against the control's.

| Scenario | Target | Result | Met |
| --- | --- | --- | --- |
| Empty standby, 8,000 cues | 250 ms | First good record after 29 ms, at most 41 ms | Yes |
| The same, 1,000,000 cues | 1 s | 23 ms, at most 24 ms | Yes |
| 48 standbys at once | Ratio 1.25; 0 defective ticks | 1.09, 1.13, 1.30 and 2.01 in four runs; 0. First good record after 28 ms, at most 61 ms | **In two runs** |
| 6,000 heartbeats per second | Ratio 1.1 | 1.00 | Yes |
| 40 GB, unthrottled | 80% of the direct-read rate | 64%: 1,095 of 1,723 MB/s | **No** |
| 40 GB, default settings (310 s) | Ratio 1.1 | 1.33: 66.5 against 49.9 ms | **No** |
| The same pass | No defective tick or takeover caused by it | 34 and 8 in 1,220 bursts; the control had 2 and 0 in 100 | **No** |
| One flipped byte in 40 GB | Repaired and never presented | Both | Yes |
| Primary killed at 10% of a pass | Takeover within 2 ticks; no unverified byte shown | At most 1 blank tick; no wrong tick | Yes |
| Empty media directory, 4 GB | Refilled from a peer | First good record after 165 ms; complete after 88 s | Yes |
| Memory with 1,000,000 cues | Players under 64 MB | 19 MiB. Voters: 49 MiB, 30 bytes per request (commit a100f87) | Yes |
| Restart after 1,000,000 cues, [8 surfaces on 4 cores](stored-snapshots.md#results) | Twice the time of 30,000 | Rig 0.60 against 0.35 s; sink 0.25 against 0.15 s; voter 0.28 against 0.10 s | **Not for a voter alone** |
| Memory with a 1 TB manifest | Players under 64 MB | 21 MiB. First good record after 28 ms, at most 42 ms | Yes |

| Run | `--bursts` | p99 ratio | On time | Defective ticks | Elections | Host stalls |
| --- | --- | --- | --- | --- | --- | --- |
| `standby_catch_up` | 60 | 1.01 | 100% | 0 | 0 | 28 ms |
| The same, 1,000,000 cues | 20 | 1.02 | 100% | 0 | 0 | 20 ms |
| `standby_restart_all`, worst run | 60 | 2.01 | 100% | 0 | 0 | 10 ms |
| `heartbeat_flood` | 60 | 1.00 | 100% | 0 | 0 | 2 ms |
| `large_manifest` | 12 | 0.85 | 100% | 0 | 0 | 6 ms |
| `media_refill` | 60 | 1.03 | 96.49% | 1 | 1 | 3.3 s |
| `media_recovery` | 100 | 1.33 | 83.16% | 43 | 12 | 47.8 s |

**Bursts on 40 GB of media exceed this machine, with or without a recovery.** Each burst starts up to
16 layers per surface at positions that are not in the page cache, and all 96 players share one disk
with the five voters. Of 20,000 compared cues, the control deferred 3,850 and the treatment 3,606. The
slowest cue took 17.3 frames, and the worst election cost 8. Every defective tick coincided with a
host stall, but the stalls are longest in the runs with real media, so the load probably causes them.
With 4 surfaces and 4 GB on 8 cores (`--bursts 24`), every cue was on time, no tick was defective, the
ratio was 0.92 and the unthrottled pass reached 92%. A rig with one disk per player has not been measured.

## Two networks

```sh
scripts/bench --network slow stream --networks 2
scripts/bench --network lan network_loss
```

48 surfaces and one sink, at 200 cues/s unless stated. Each row is the range of three runs of 10 s on 32 cores, with at most 0.5% steal time.

| Network and load | Networks | Sink's packets per s | Sink's CPU, % | On time, % | Worst, ms | Defective ticks |
| --- | --- | --- | --- | --- | --- | --- |
| LAN, `stream` | 1 | 21,000 | 30 to 31 | 100 | 50 | 0 |
| LAN, `stream` | 2 | 42,000 | 37 to 40 | 100 | 50 | 0 |
| LAN, `network_loss`, 20 cuts | 2 | 34,000 | 36 to 37 | 99 to 100 | 50 to 67 | 0 |
| Slow, `stream` | 1 | 21,000 | 35 to 36 | 99.95 to 100 | 52 | 0 |
| Slow, `stream`, 6 s, one run at 2.4% steal time | 2 | 29,000 | | 92 to 100 | 51 to 149 | 0 to 2 |
| The same with two pairs | 2 | 30,000 | | 99.8 to 100 | 52 to 62 | 0 |
| Slow, `network_loss`, 16 cuts, two pairs | 2 | 25,000 | | 80 to 83 | 62 to 234 | 0 to 3 |

At 20 µs per packet, a sink cannot send two copies of its usual messages, so it sends fewer. The slow rows with two networks had their logs in memory and no decoding.

## Media push

Each row is one run. All hosts shared one disk and four cores of a busy virtual machine (Intel Xeon, steal time up to 2%). 96 copies of
2 GB do not fit on that disk, so the size and the number of hosts were measured separately.

| Players | Update | Links | Phase | One copy | Push | Ratio | First, half, 90%, last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 2 GB | 1 Gbit/s | `idle` | 18.3 s | 23.4 s | 1.28 | 22.1, 22.8, 22.8, 22.8 s |
| 4 | 2 GB | 1 Gbit/s | `show` | 18.5 s | 25.1 s | 1.36 | 23.2, 24.1, 24.1, 24.1 s |
| 8 | 100 MB | 100 Mbit/s | `show` | 8.5 s | 9.9 s | 1.16 | 8.6, 9.2, 9.2, 9.2 s |
| 96 | 50 MB | 15 Mbit/s | `show` | 28.1 s | 52.4 s | 1.86 | 29.7, 42.4, 49.8, 51.5 s |
| 96 | 50 MB | 15 Mbit/s | `faults` | 28.1 s | 47.8 s | 1.70 | 31.5, 40.4, 46.4, 47.8 s |
| 96 | 100 MB | 40 Mbit/s | `idle` | 22.2 s | 63.8 s | 2.88 | 24.5, 54.4, 61.5, 63.1 s |
| 96 | 100 MB | 40 Mbit/s | `faults` | 22.2 s | 57.0 s | 2.57 | 27.4, 49.3, 55.7, 56.9 s |
| 4 | 100 MB | 40 Mbit/s | `rsync` | 22.2 s | 86.1 s | 3.88 | |

The last players are last because each hop adds at least one piece: 25 MB for 96 hosts, which is half of the 50 MB and 1.3% of 2 GB. At
40 Mbit/s the 96 links would need 480 MB/s from the four cores, which were 90% busy. After the faults, the four hosts caught up within 17 s.

A cluster from `cuelock init` stores one copy for its 96 players. There, 2 GB took 6.4 s, or 7.3 s with the activation; `cp` and `sync` took 3.2 s.

| During a show, without and with the push | Cues on time | Acknowledgement, p99 | Takeovers | Blank ticks |
| --- | --- | --- | --- | --- |
| 4 players, 1 Gbit/s | 98.8%, 99.0% | 28, 38 ms | 0, 0 | 0, 0 |
| 8 players, 100 Mbit/s | 100%, 99.7% | 8, 10 ms | 0, 0 | 0, 0 |
| 96 players, 15 Mbit/s | 100%, 96.6% | 21, 56 ms | 0, 157 | 0, 20 |
| 96 players, 40 Mbit/s | 100%, 86.9% | 17, 67 ms | 0, 126 | 0, 37 |

**With 96 players the push disturbed the show.** These runs cannot separate two causes: the same four cores forward the packets of all links, and
at such rates the smallest TCP window is a queue of 1 to 3 ms. Before you push during a show on a large rig, try it under
[load](../docs/operating/deployment.md#test-the-rig-under-load); `--mb-per-second` lowers the rate.
