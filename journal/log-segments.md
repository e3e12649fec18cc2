# Log segments and compaction

**Problem.** The cue log was one file that grew by at least 4 KiB per sync and was read whole at
start. The complete history must stay on disk, and no sync may wait for maintenance.

**Decision.** A record seals its segment at 16 MiB. Compaction is a pure function of one sealed
segment that keeps its first and last hash links, so consensus and the marker are unchanged. Three
ordering rules make this safe:

- A segment is compacted only after a sync in a later one. Until then, a restart may discard the
  unmarked sealing record and overwrite it.
- The first write of a process also syncs the previous segment, whose sealing record a killed
  process may have left unsynced.
- After damage, the record that clears `complete` is synced before later segments are renamed. In
  the other order, a power loss would leave a truncated log that looks complete.

**Sync latency.** Five `FileDisk` objects on one ext4 volume of an 8-core VM each write 9,000
one-block records at 400 per second. All five roll over and compact together, twice per run. The
table has milliseconds from `start_write` to the caller's wake-up, one row per run. Runs of a pair
were consecutive; the host's latency varied between pairs.

| Pair | Variant | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- | --- |
| 1 | No rollover | 0.88 | 3.24 | 5.26 | 23.7 |
| 1 | Compaction, one read | 0.87 | 3.27 | 6.75 | 43.6 |
| 2 | No rollover | 0.86 | 3.11 | 5.18 | 9.1 |
| 2 | Compaction, one read | 0.88 | 3.33 | 6.48 | 53.5 |
| 3 | No rollover | 0.74 | 1.34 | 3.15 | 6.4 |
| 3 | **Compaction, throttled read** | 0.75 | 1.81 | 6.17 | 68.9 |
| None | **Compaction, throttled read** | 0.72 | 2.30 | 5.03 | 8.4 |

The first version stalled a sync for 30 to 54 ms about seven writes after a rollover. The first
guess, the discard of the replaced file, was wrong: the stall remained when a hard link kept that
file. The cause was the 16 MiB read, so compaction now reads 128 KiB every 2 ms. The 68.9 ms in pair 3
came at write 1,849, before the first rollover at 4,096; the slowest write of the traced disk during
a compaction took 13 ms. These runs are too few to bound the effect on p99.

**Size and load time.** 1,000,000 one-action cues, one per record, in 245 segments. Load is the
median of three runs of `load_log` from the page cache; it excludes applying the entries.

| Segments | Bytes per cue | Load | Peak RSS |
| --- | --- | --- | --- |
| Not compacted | 4,096 | 1,532 ms | 221 MiB |
| Compacted, except the last | 63 | 149 ms | 117 MiB |

**Simulation.** Each simulated disk draws a segment size of 1 to 32 blocks. The event
`compacted_segment_loaded` counts the starts that replayed a compacted segment. Sealing has no
event, because one that frequent would take most of the faults that wait for an event.
