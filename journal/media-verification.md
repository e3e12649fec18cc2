# Media verification and repair

**Problem.** A restarted player must read all its media and fetch what is damaged, without delaying
a log sync or a tick. On one host, 96 players do so at once on one disk.

## Decisions

- **Two-level chunk table.** Hashing the flat table at start would read 1 GB per TB. A player now
  reads 1 MB of segment digests, and verifies a segment on its first use.
- **A schedule in shared memory.** A file lock held during each read would also share a rate, but a
  paused holder would stop the others. Dividing the rate by the number of players would leave a lone
  restarted player 1/96 of it. Neither was built.
- **Reported latency as the back-off signal.** `/proc/pressure/io` needs no cooperation, but includes
  the pass's own waits. I/O priority alone has no effect under the `none` scheduler. The first threshold
  was 4 ms, with a pause of 200 ms. Under four bursts per second a sync exceeds 4 ms in nearly every
  burst, with or without verification, so the pass ran at 3.5 MB/s and would have taken three hours.
  With 12 ms, 100 ms and a limit of 200 MB/s instead of 100, 40 GB took 338 s, and the acknowledgement
  p99 was 0.99 of the control. The gain of backing off at all was not measured.
- **Threads, not io_uring.** Eight blocking reads of 1 MiB already match `dd`.
- **Two passes in staging.** Hashing first gives the version before any file is written, so an
  interrupted run resumes by verifying its partial files, with no progress record.

## Measurements

An 8-core VM with ext4; 1.9 GB in four assets unless stated. Nothing here was run at 40 GB.

| Measurement | Result |
| --- | --- |
| Unthrottled pass, including process start | 1.08, 1.28 and 1.19 s |
| Four parallel `dd iflag=direct bs=8M`, alternating with it | 1.12, 1.29 and 1.30 s |
| `init` | 1.55 GB/s with no page left in the cache; `dd oflag=direct` wrote 1.6 GB/s |
| Empty media directory at 200 MB/s, on 2 surfaces | Verified after 10.0 s |
| The same run: partner killed 1.5 s into the repair, then a seek to an unfetched position | 1 takeover, 0 defective ticks, 0 deferrals |
| Synthetic 1.07 TB manifest of 1,000 assets, without files | First status 64 ms after launch; peak RSS 20 MB in 5 s |
| Background media threads of a verified player | 0.05% of a core |

900 single cues on 48 surfaces, while all 96 players verify 39 MB each at the default rate:

| Pair | Pass off: acknowledgement p99, host stalls | Pass on |
| --- | --- | --- |
| 1 | 17.9 ms, 275 ms | 31.8 ms, 473 ms |
| 2 | 15.8 ms, 126 ms | 15.2 ms, 77 ms |
| 3 | 20.7 ms, 199 ms | 21.8 ms, 396 ms |
| 4 | 14.6 ms, 61 ms | 13.3 ms, 26 ms |

No run had a defective tick. The first run with the pass had 99.66% of its cues on time, and the
others 100%. The p99 follows the host's stalls more than the setting, so these runs cannot resolve a
difference of 10%.

## Failures

- `ffprobe` read the `%d` in `50%d off.png` as a sequence pattern; `-pattern_type none` fixes that.
- A decomposed `é`, as macOS stores it, did not match a composed one. Names are now converted to NFC.
