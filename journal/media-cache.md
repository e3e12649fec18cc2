# Media cache misses

**Problem.** A player holds an imminent cue only when its first media frame is in memory and
verified. In a burst each of 96 players misses up to about 30 chunks, inside a cue budget of 13.7 ms
at worst.

**Method.** A microbenchmark on an 8-core AMD EPYC VM with ext4. Processes under `SCHED_FIFO` wake at
one instant and each requests 30 random frames of 315 MB of media that is in the page cache. The
table has the time until the slowest process has all of them, over 25 bursts, from one run each.

| Variant | 1 process, median | 96 processes, median | 96 processes, max |
| --- | --- | --- | --- |
| Every miss on the loader thread | 1.03 ms | 8.5 ms | 12.3 ms |
| **`preadv2(RWF_NOWAIT)` first, then the loader** | 0.51 ms | 5.9 ms | 7.2 ms |
| The same without xxHash's run-time CPU dispatch | 0.75 ms | 8.5 ms | 11.2 ms |
| `RWF_NOWAIT` and dispatch, with 16 KiB chunks | 0.38 ms | 3.4 ms | 4.0 ms |

A hit takes 14 ns. Allocating and zeroing the 12 MiB takes 11 ms of CPU time, so the constructor does
it rather than the first burst.

**Decision.** Try the page cache inline, at most 64 times per poll. Where the file system rejects
`RWF_NOWAIT`, every miss takes the loader's path.

**Not taken.** Chunks of 16 KiB would save another 2.5 ms when all players share 8 cores, but only
0.13 ms for a player with its own machine. That run also had a cache of a quarter of the size, which
favours it. The chunk table, which a player hashes at start, would grow to 1 GB per TB. Change
`kChunkBytes` if misses turn out to limit bursts on one host.

**Wrong guess.** The renderer is a chain of dependent multiplications, in the hope that its speed
would not depend on other load and that 1 ms of calibration would be exact. With 96 processes that
start together and a target of 200 µs, the median process took 205 µs per frame, but the extremes were
146 and 242 µs. A report of a player's CPU time apart from decoding must therefore measure the
decoding, not subtract `decode_us`.
