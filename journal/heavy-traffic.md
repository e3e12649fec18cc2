# Heavy traffic

Five loads hurt cues that had no part in them. Each is a [benchmark](../docs/results/benchmarks.md) now. Unless a row says otherwise, the
figures are from alternating runs on an otherwise idle virtual machine with 32 cores, at 48 surfaces with one sink.

Wide arrays have [their own section](overload.md#the-window-that-was-adopted).

## 19,900 cues on one frame

The guess was that executing them takes too long. The profile showed otherwise: to find the media that is due within 500 ms, each player sorted
and executed all of them on each of the 30 frames before. The sort alone had four times the samples of `execute_cue`.

- The scheduled cues are in order already, so the preview merges them with the unreleased ones.
- Beyond the next 8 frames, it ends before the frame that would exceed 4,096 cues. Otherwise ten adjacent full frames would cost the same again.
- The leader accepts 2,500 cues per frame. Every player hashes every cue within one tick, whichever surface it addresses.

| `crowded_frame --bursts 1`, 16 cores | Accepted | Blank surface-ticks | Other cues on time |
| --- | --- | --- | --- |
| Before | 19,900 | 474, 401, 509 | 74%, 73%, 70% |
| All three changes | 2,500 | 0, 0, 0 | 100% each |

The changes were not measured apart, so it is unknown whether the preview alone would permit a higher limit.

## 1,000 subscribers

The cues were on time before too: a background thread encodes each event once. The problem is the link. The voter now also compares
consecutive statuses, once for all subscribers. One that missed a message gets a complete status, so there is no history and no sequence number.

| `many_subscribers --duration 3`, with `decisions` at 50 cues/s | kbit/s per subscriber | The leader's CPU time | On time |
| --- | --- | --- | --- |
| `status` | 3,403 to 3,458 | 31 to 35% | 100% |
| `output_changes` | 679 to 688 | 25 to 29% | 100% |
| `status_changes` | 219 to 223 | 25 to 29% | 100% |

The first version had one topic, and was expected to save nine tenths. It saved four fifths, because the frame and the hashes of every output change on every tick.
The console draws them, so they became a topic of their own. JSON Patch repeats a path for each value, and JSON Merge Patch can neither set
null nor change one element of an array; neither was built.

## 2,048 faders

A profile of the receiving voter at 128 surfaces was flat, apart from one cost that was not linear: each HTTP array sent *all* pending moves to every voter.

| `fader_load --surfaces 128 --duration 3`; the protocol thread, of which 7 to 9% is idle load | OSC | HTTP |
| --- | --- | --- |
| Before, five runs | 25 to 30% | 38 to 44% |
| A copy has only the moves that no majority has, three runs | 26 to 29% | 32 to 35% |
| And its first transmission goes only to a majority, two runs | 25 to 26% | 29 to 30% |

Both later rows also allocate less, and the last one divides less. A third pair of runs is omitted: its host stalled for 25 s and 1.9 s.

The last row was measured with every copy restricted. Now only those of 64 moves or more are, as the benchmark's: a smaller one is a single
datagram, and four of them tolerate loss without a timeout. With every copy restricted, seed 284 of the simulator takes another course and meets the open bug
[a load within a clock skip](bugs/load-within-clock-skip-loses-cue.md): cue 5 is loaded at frame 555, when the chase has run ahead to 567.

**Starvation.** A cue takes 1,024 moves, and took the earliest. A desk sweeps in a fixed order, so the same faders could be left out for as long as
all moved. A cue now takes the faders whose last logged level is oldest.

**The late cues.** With one sink, 10 to 25% of another console's cues are one frame late, without any `Reschedule`. The cause is the sink's congestion rule.
At 128 surfaces it applied from 12.2 µs per packet, and faders release a cue in most ticks, so the leader added a frame. `HeavyTrafficTest` has 100 cues per run:

| Sinks | µs per packet | On time |
| --- | --- | --- |
| 1 | 5 and 10 | 100% |
| 1 | 12, where the measured cost straddles the limit | 86%, without a `Reschedule` |
| 6 | 20 | 99% in one seed and 100% in three |
| 8 | 20 | 100% in each of four seeds |

The rule has since been changed to count only the necessary messages, which moves the limit to 17.4 µs: 100% are on time at 12 µs, and 18% at 18 µs. Beyond that, the remedy is
pairs of at most 48 surfaces. In the run with 99%, a fader cue from the end of a
frame missed its cutoff: its copies for four followers and six sinks delayed the leader's next messages by 4 ms.

**Open.** What remains of the thread's time is sending to 64 players (a quarter), and decoding each cue four times (a tenth).

With `--sinks 8`, every cue was on time in six runs, but the thread took 43 to 44% with OSC and 48 to 50% with HTTP. Of that, 23 to 25% is its load
without faders, against 7 to 9% with one sink; that rise was not profiled.

## A surface that loses 70% of its packets

The [bounded cue path](bounded-cue-path.md) had already fixed the other surfaces: 100% on time without a blank in six runs of `lossy_surface`, and in the simulator from 1 to
1,400 cues/s. The takeovers after many blank ticks are no late takeovers: neither player had a usable record. If only the player on air is lossy, there is one takeover and no blank.

| Simulator, 8 surfaces, 200 cues/s, 604 ticks | Blank | No record arrived | A record had an invalid epoch | One lacked the release | Longest blank before a takeover |
| --- | --- | --- | --- | --- | --- |
| Fast network | 295 | 165 | 103 | 27 | 5 |
| Slow network | 359 | 183 | 120 | 56 | 17 |

A third of the blanks is avoidable. After a takeover, the former holder learns the fence only if its record and the answer both arrive, which has a
probability of 9%. Until then it is no standby. The fence could travel with each `RecordRequest` and update; that is not built.
