# Moving the history out of memory

## Problem

Voters and the sink kept every log entry, and voters a record of every request. After 900,000 cues a voter
had 345 MiB and the sink 201 to 243. None of it can be dropped: any id may be retried, and an empty voter
needs the whole log. But almost none of it is ever read.

## Options

| Option | Verdict |
| --- | --- |
| Forget old ids; truncate the log behind a Raft snapshot | A late retry would run twice, and a replaced voter would lack the history. |
| Read old entries from the log segments | A compacted segment is one record of up to 16 MiB with one hash. Request records are not in it. |
| Map a file and let the kernel evict it | A page fault can block the frame thread, and a full disk is a `SIGBUS`. |
| **Write 32 KiB pages to an unnamed file, on another thread** | Chosen. It needs no format, sync or recovery, and a page that cannot be written stays in memory. |

The rejected options were not built. Terms stay in memory as runs, so comparing positions reads nothing.
The index of spilled ids has a 32-bit tag and a 32-bit record number per request. With the 8 bits that choose
the shard, one new id in a million meets a false match among a million records, and the record's full key settles it.

## Results

Three alternating runs on 32 cores; medians.

| | Before | After |
| --- | --- | --- |
| Voter after 900,000 cues | 345 MiB | 51 MiB |
| Sink | 210 MiB | 30 MiB |
| Leader's CPU at 20,000 cues/s | 36% | 42% |
| Array of 200, p50 | 5.4 ms (5.2 to 6.1) | 6.1 ms (5.3 to 6.3) |
| Single cue, p50 | 2.8 ms | 2.9 ms |

## Wrong guesses

- The log was not the main cause of a night's growth. In a 100 s show of 9,000 cues, a voter went from 21 to 43 MiB
  when it restarted: it read segments into a heap that is tuned never to shrink. With a 2 MiB `mmap` threshold
  after the heap is prefaulted, and the spill file, it had 25.
- The first compaction then took the sink from 21 to 56 MiB under a flood. The compactor's small buffers
  and its thread's encoding buffer stayed resident. With one large buffer it is about 29.
- A restarted sink still reached 345 MiB at 400,000 cues, because its timeline decoded the whole log before it
  could execute any of it. It now folds entries into its snapshot as they arrive, and starts the timeline from there.
- The sink prefetched 8 pages before it served a fetch. The simulator draws pages as small as 128 bytes, so
  in the three-hour arena a player got 35 entries per round trip and missed its 250 ms. The window is now 256 KiB.

## The sink's first ticks

At 48 surfaces, a sink that restarted after 10,000 or more cues closed its first ticks up to 50 ms late. This
was first blamed on contention between the nodes. It had two causes: the warm-up timed out while the sink read
the log, so it began with overdue ticks; and with an empty disk it encoded the whole log in one tick.

The first fix stored up to the snapshot's position. A review found two faults in that. After a backfill the
snapshot is already at the end. And an `Outcome` can end between a cue and the `Reschedule` that moved it, so
such a prefix is no valid release. The sink now scans for an `Outcome` that covers the latest `Reschedule`.

The file has since gained a name, and the index a form on disk: see [stored snapshots](stored-snapshots.md).

## Left as it is

A voter reads spilled pages synchronously. If the kernel has evicted them and the disk is slow, a leader that
serves a catch-up can lose its term. That was not measured.
