# Preallocating the cue log

**Problem.** Every cue waits for a sync on a majority. A sync that grows the file also commits the
file system's journal, which all voters of a local cluster share.

**Method.** Five `FileDisk` objects on one ext4 volume of an 8-core VM each write 1,000 records of
8 KiB. The table has the milliseconds from `start_write` to the wake-up of the caller, from one run
each. "Bursts" pauses for 40 ms after every 25 writes.

| Variant | Bursts: p50 | p99 | max | Continuous: p50 | p99 | max |
| --- | --- | --- | --- | --- | --- | --- |
| Growing file, `O_DIRECT` | 1.33 | 4.82 | 10.2 | 1.67 | 5.31 | 10.8 |
| Reserve of zeros, buffered | 0.71 | 3.31 | 7.8 | 0.76 | 3.24 | 5.6 |
| **Reserve of zeros, `O_DIRECT`** | 0.66 | 2.85 | 7.6 | 0.57 | 2.37 | 4.9 |

**Decision.** The writer thread keeps 8 MiB of zeros after its last write. It adds 256 KiB after each
20 ms without a write, or in any gap once less than 2 MiB is left. A write that arrives during a step
waits for it; the figures include those waits.

**Rejected without a measurement.**

- Writing hundreds of megabytes at `init`. `read_log` would have to drop the trailing zeros, and only
  the parser knows whether a record ends in a block of zeros. With a small reserve it returns the
  whole file.
- Finding the end of the data at start, to size the reserve. The reserve is instead counted from the
  last write of this process, so a restart needs no scan and never grows the file.
