# Measuring the cue path as on separate machines

## Problem

On loopback, 48 surfaces are 100% on time. With one machine per node, the same load was late and went blank without any
fault. No benchmark showed that, and none showed where a cue's time goes. [The manual](../docs/results/slow-network.md)
describes the tools that now do.

## Baseline

The cue path of release 0.2.0, at 8ce553a, with the arrays of 95807b0 for 14,000 cues/s. 48 surfaces, default settings, 16 cores of a 32-core virtual machine that
was compiling throughout. One run per row. Every run passed verification.

| Network and load | Cues | On time, % | On their frame, % | Worst, ms | Ran per s | Not acknowledged | Blanks | Takeovers | Reschedules | Sink in + out | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Slow: bursts as 6 arrays | 40,000 | 69.3 | 81.6 | 189 | | 1,813 | 6,238 | 303 | 118 | 6.1 | 0.4 |
| Slow: bursts as separate requests | 40,000 | 39.4 | 45.3 | 712 | | 1,315 | 2,076 | 288 | 190 | 5.3 | 3.4 |
| Slow: 33 cues/s | 660 | 89.8 | 92.4 | 151 | 33 | 0 | 131 | 91 | 41 | 7.2 | 8.1 |
| Slow: 200 cues/s | 10,000 | 30.3 | 33.0 | 257 | 185 | 1,298 | 24,349 | 2,000 | 1,115 | 15.5 | 14.0 |
| Slow: 1,400 cues/s | 14,000 | 15.0 | 17.4 | 188 | 1,319 | 2,114 | 7,473 | 543 | 247 | 16.1 | 4.6 |
| Slow: 14,000 cues/s | 140,000 | 2.3 | 3.1 | 300 | 13,953 | 13,225 | 1,546 | 972 | 338 | 10.7 | 0.2 |
| Slow, `PACKET_US=40`: 200 cues/s | 2,000 | 0.15 | 0.5 | 58 | 5 | 1,989 | 25,760 | 6 | 80 | 8.8 | 1.4 |
| Slow: a stalling surface | 10,000 | 11.2 | 11.7 | 340 | 197 | 321 | 7,464 | 459 | 1,268 | 11.5 | 6.7 |
| LAN: bursts as 6 arrays | 8,000 | 100 | 100 | 50 | | 0 | 0 | 0 | 0 | 3.0 | 0.1 |
| LAN: 200 cues/s | 2,000 | 99.95 | 99.95 | 54 | 200 | 0 | 0 | 0 | 1 | 12.9 | 3.5 |
| Loopback: bursts as 6 arrays | 8,000 | 100 | 100 | 50 | | 0 | 0 | 0 | 0 | 2.9 | 0.5 |
| Loopback: 200 cues/s | 2,000 | 100 | 100 | 51 | 200 | 0 | 0 | 0 | 0 | 13.1 | 1.8 |
| Loopback: a stalling surface | 2,000 | 22.0 | 20.7 | 160 | 200 | 0 | 0 | 0 | 248 | 8.4 | 2.0 |

The worst time covers only acknowledged cues. The two slow burst rows had 1 and 2 elections. On loopback, the
acknowledgement's p50 was 8.3 ms for a burst and 3.5 ms in the stream.

Rows with more than about 1% steal time also measure the host. Three more, shorter runs, at 4 to 17% steal time, had 56 to 63%
of bursts and 14 to 27% of the stream on time. The stream also fails on a quiet host: the commit before tracing
had 23% on time and 17,689 blanks in 17 s at 0.7% steal time. A 5 s run of 33 cues/s at 1.9% was 100% on time.

### Phases

On the slow network, from the runs above. Times are p50 / p99 in ms. The limits are those of the first column: a round
trip of 2.33 ms and a sync of 0.50 ms. In the others they were 2.3 to 2.7 and 0.5 to 0.9 ms.

| | Limit | Bursts as 6 arrays | 33 cues/s | 200 cues/s | 1,400 cues/s |
| --- | --- | --- | --- | --- | --- |
| Stamped | 1.2 | 12 / 19 | 2.7 / 16 | 8.3 / 27 | 10 / 25 |
| Committed | 4.0 | 17 / 24 | 6.2 / 24 | 13 / 46 | 15 / 38 |
| Held by half | 3.5 | 21 / 32 | 7.7 / 28 | 19 / 44 | 23 / 44 |
| By 90% | 3.5 | 23 / 33 | 9.0 / 28 | 21 / 47 | 25 / 46 |
| By the last | 3.5 | 23 / 34 | 9.8 / 29 | 22 / 49 | 26 / 47 |
| **Released** | 4.0 | **24** / 92 | **10** / 58 | **30** / 127 | **40** / 126 |
| Outcome sent | 6.3 | 38 / 100 | 16 / 69 | 44 / 142 | 53 / 139 |
| **Acknowledged** | 7.5 | **52** / 111 | **26** / 84 | **62** / 170 | **70** / 162 |
| The last hold: to the player, in it, to the sink | | 4.4, 1.6, 4.6 | 3.4, 0.1, 1.9 | 3.7, 0.8, 6.1 | 3.3, 2.5, 7.3 |
| Sink: receiving, computing, sending, waiting, % | | 14, 9, 14, 63 | 10, 3, 10, 77 | 15, 5, 22, 58 | 15, 7, 20, 57 |
| Leader | | 4, 13, 7, 76 | 3, 4, 4, 89 | 5, 6, 7, 81 | 8, 10, 6, 76 |
| Player | | 1, 5, 1, 93 | 1, 3, 1, 96 | 1, 4, 1, 95 | 1, 5, 1, 93 |
| Sink, per tick: `PlayerReport` in | | 79 | 105 | 296 | 313 |
| `FeedUpdate` out | | 70 | 107 | 239 | 238 |
| `FrameRecord` in, `RecordRequest` out | | 98, 13 | 99, 3 | 106, 43 | 107, 62 |

Every role mostly waits. In a stream the sink's host handles 45,000 to 47,000 of its 50,000 packets a second, 70% of them
`FeedUpdate` and `PlayerReport`, so a hold takes 6 to 7 ms to the sink instead of 1.2. No surface is slow: 47 or 48 were last at some time,
and none for more than 5% of the cues. Half of a burst's time to its release passes before it is stamped. From the outcome to
the reply takes another 10 to 18 ms.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How to emulate | A TUN device with one queue per address | netem has no cost per packet that sending and receiving share |
| Where to trace | A wrapper of the node that reads its messages, and finds `held` and `release` by name | Hooks in the state machines, which would need a clock |
| When to write a trace | At exit | While running, which would share the disk with the syncs that it measures. So a killed node leaves no trace. |
| The round trip of the limit | Clock probes before the load | Probes under load, which include the sink's queue and would raise the limit with the overload |
| The sink's datagrams | Its metrics, before and after the load | Totals at exit, which include the start-up and need local processes |

## Mistakes

- The stream first sent every cue as a request. At 14,000 cues/s the load generator ran out of descriptors.
  It now sends at most 1,400 requests a second.
- The leader's isolation creates a network namespace, which would have bypassed the emulator without notice. It now stays in the emulator's.
- Real-time priority keeps compilers from delaying the emulator, but not the hypervisor. Its p99 lateness was 0.1 ms at
  0.2% steal time, and 3 to 6 ms above 6%.
- The expectation was that 14,000 cues/s would blank more than 1,400. It blanked less, with fewer datagrams at the sink. The
  two runs differ in steal time too, so the cause is not established.
