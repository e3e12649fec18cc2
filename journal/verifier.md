# Verifier

## Which log a tick is checked against

The simple design interprets the whole log once and checks every tick against the result. It has two
faults. It needs a first pass over the ticks to find the last release. And it rejects a legal history:
after the sink's host loses power, an unacknowledged cue may be presented and then moved.

So the interpreter advances with each tick's `release_index`. That also gives two direct checks,
`released_late` and `release_revoked`. When the past changes, the timeline replays from the start.

An `Outcome` alone understates the release: its `last_index` can lie below a `Reschedule` that moved
those cues. Interpreting only up to `last_index` would export their stamped frames, not their final
ones. A round releases nothing without its `Reschedule`, so the verifier extends the release to it.

"All logs agree up to the release" is too strong, because a voter that was down at the end may keep
an uncommitted suffix. Each log must agree only up to the release that its own entries prove.

## Slow takeover or dark surface

Counting every gap above 2 ticks as a violation blames the protocol when both players are dead.
Counting the blank ticks that had a record still blames it when a restarted player sends mismatching
records while it catches up. The rule needs both: more than 2 blank ticks with a timely record, and at
most 2 without. It remains a check of timing. A standby that can send but not receive, while its
partner fails, [used to trigger it](bugs/slow-takeover-blames-standby.md).

## Speed

Synthetic shows of 48 surfaces with 16 visible layers each, a complete history and the default
sample media; one run each on an 8-core virtual machine.

| Command | Show | Cues | Time | Peak memory |
| --- | --- | --- | --- | --- |
| `verify` | 18 min | 2,500 | 1.3 s | at most 13 MB |
| `verify` | 3 h | 2,500 | 14.8 s (730 times real time) | at most 13 MB |
| `verify` | 18 min | 100,000 | 2.9 s | 276 MB |
| `export frames` | 3 h, 62 million rows | 2,500 | 8.9 s | at most 13 MB |

The target was 100 times real time, so the naive timeline was not optimized. With 40 GB of media,
however, a night was verified at only 77 times real time. The verifier read 64 KiB at a time, and its direct-mapped cache
covered 16 GiB. Two designs were timed on a 304 s recording with 40 GB, on 8 cores:

| Design | Cold | Second run | CPU of the cold run |
| --- | --- | --- | --- |
| [12 threads read chunks ahead](experiments/verifier-chunk-workers.patch) | 17.5 s | 5.5 s | 42 s; half of a warm run's samples were wake-ups |
| **One thread reads whole extents with `O_DIRECT`** | 6.8 s | 8.3 s | 3.2 s |

With a larger cache, a night reached 96 times real time. In a profile of the first 25 s, the thread waited for half
of the time, and the lookup of digests took 30% of the rest. The cache was meant to cover 48 GiB but covered 12: its size
assumed extents of 4 MiB, and they are 1 MiB. With the right size and one thread that reads ahead, a night reached 290
times real time, for 50 MiB more. The two changes were not timed separately.

With cue lists, a synthetic three-hour show of 2,500 GOs, each a chain of four cues with a follow,
took 21.6 s (500 times real time) and 16 MB: one run, on a busy 32-core virtual machine.

## Cue lists and performances

The verifier executes each logged resolution and does not resolve the command again. Only the
simulator does that. It derives the scope of request ids from the `Outcome` entries, because the
logged scope is the leader's own claim.

The cue export lists steps as they ran, not as they were logged. Otherwise every reader would need
its own implementation of follows and anchors. A report for one performance filters ticks and
requests, but still executes the earlier log, because layers outlive a performance.
