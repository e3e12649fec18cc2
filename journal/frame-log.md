# Frame log

**Problem.** The sink judges 96 records a tick. As raw structures of 64 bytes, three hours take
4.0 GB. Only each surface's content hash is new on every tick, which sets a floor of 384 bytes a
tick, or 249 MB.

**Format.** Each record stores only the fields that differ from a prediction. A synthetic three-hour
show of 48 surfaces, with a random arrival order within each surface, takes 533 bytes a tick
(345 MB). Encoding takes 3.4 to 4.3 µs a tick, and `export cues` scans the whole file in 1.7 s. A
general compressor was not tried: it needs another dependency and could gain at most 28%.

The checksum follows the payload. With the checksum in the header, most blocks would end in a zero
byte, and a flipped bit in the last block would look like a torn write followed by zeros.

**Hand-off.** `WorkerThread` takes a mutex. The writer has normal priority and the tick thread is
real-time, so a writer preempted inside that mutex could delay a tick. The writer uses a lock-free
ring and an eventfd instead. This rests on argument; the mutex version was not measured.

**Dropped ticks.** Each block stores how many ticks were dropped before it. Without that count, the
verifier could not tell a full disk from a sink that skipped a tick. Ticks dropped at the very end of
a run leave no trace in the file.

## The writer's priority

Twice, beside a parallel build, the sink closed ticks 19 to 131 ms late with no matching host stall.
The frame log writer and the text logger ran at normal priority, and share the allocator's lock and a
queue lock with the tick thread. Priority inversion is the likely cause, but was not confirmed by a
trace. Both threads now have the lowest real-time priority of the program. For the second case this
was a wrong guess: it recurred on an idle host ([authentication](authentication.md)).
