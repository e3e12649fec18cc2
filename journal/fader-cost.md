# The cost of a fader move

**Problem.** 500 faders at 44 Hz filled a voter's protocol thread. Each move scanned every pending move four times.

| Pending moves | Faders | The voter's protocol thread, OSC and HTTP |
| --- | --- | --- |
| One vector, scanned | 500 | 99% and 97% |
| A tree by time, with an index by fader | 768 | 20% and 23% |
| The same | 2,048 | 31% and 37% |

Each row is one run on 8 busy cores. At 2,048 faders the tree's nodes took about a third of the thread's samples. So the moves are now
appended to a vector, which is sorted and indexed again when it is read. Their times are limited only when the clock's estimate changes.

**Mistake.** A move of a group can replace one move and lose to another. Nothing is appended then, and the first version, which compared
sizes, skipped the compaction. The comparison with a plain vector in `PendingMovesTest` found it.

## Pipelining: not adopted

A cue takes 1,024 moves and waits for the previous one, so at most about a third of the moves of 2,048 faders are logged. With
[pipelined-faders.patch](experiments/pipelined-faders.patch) a voter sends all moves each frame, unless a cue has been unanswered for 100 ms.
The guess was that the wait only costs resolution. It is also the only backpressure on faders: without it, other consoles' cues pay.

`cuelock bench fader_load --duration 2`, three runs each on 8 cores of a busy host, which 128 surfaces overload. The first and third rows
alternated, as did the last two. Steal was at most 3.7 s per run, summed over 32 cores.

| Faders | Version | Moves logged | Other cues on time, OSC; HTTP | Protocol thread, OSC; HTTP | Defects | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| 2,048 | 394066a | 35%, 24%, 33% | 86%, 59%, 72%; 65%, 34%, 57% | 18 to 20%; 24 to 26% | 21, 20, 12 | 0, 1, 0 |
| 2,048 | The bounded cue path | 20%, 34%, 33% | 46%, 67%, 62%; 5%, 36%, 45% | 21 to 23%; 31 to 33% | 34, 14, 25 | 2, 2, 1 |
| 2,048 | That, pipelined | 41%, 55%, 45% | 9%, 23%, 38%; 9%, 25%, 8% | 33 to 41%; 39 to 49% | 78, 91, 114 | 1, 1, 1 |
| 768 | The bounded cue path | All | 100% | 13 to 14%; 14 to 15% | 0 | 0 |
| 768 | That, pipelined | All | 100% | 13 to 14%; 15% | 0 | 0 |

No wrong or lost level was found: the patch passed the simulator's scenarios, 900 seeds and the system tests of faders and levels. It helps on a slow link:
with answers 40 ms late, 14 of 30 moves are logged without it and at least 29 with it.

**Open.** No version keeps cues on time beside 2,048 faders on these cores. Not tried: pipelining limited to 1,024 unanswered moves, which would keep
both the backpressure and the gain on a slow link, and a run with a machine per node.
