# Release by the sink, or acting on commit alone

## Problem

A cue is committed, held, released and confirmed, and acknowledged after a second commit. The usual
replicated state machine acts on the first commit. The extra steps were chosen by argument: a commit
can finish after the stamped frame. Neither their cost nor the frequency of that case was measured.

## Options

**Release** is [the cue path](../docs/internals/cue-path.md) at ecf820d.

**Commit only** is [commit-only.patch](experiments/commit-only.patch). The voters announce the commit
index, every node executes committed cues at their stamped frames, and a voter acknowledges at the
commit. Nothing is held, confirmed or moved. To be a fair rival, it also has these:

- No player is woken for a cue. Entries and commits wait in its socket until its next tick.
- A late commit does wake the players, which render again. So a commit has until the frame starts,
  19.7 ms longer than a release.
- The leader keeps a decaying maximum of its commit time, and stamps later frames while it is high.

It builds no snapshots, because those depend on `Outcome` entries. That slightly favours it.

## Method

48 surfaces, 5 voters, 60 fps and a 3-frame lead, with the tools of
[tradeoff-measurement.patch](experiments/tradeoff-measurement.patch). Real processes ran on one
8-core virtual machine, alternating, three times each. The runs are short and the machine was not
fully idle, so compare the columns with each other, not with the [earlier figures](earlier-figures.md).

- A *late cue* was acknowledged for a frame in which at least one surface did not render it.
- A *split tick* has surfaces whose most advanced records differ in cue sequence.
- A *mismatch tick* has a surface that the sink blanked because its history differed. A plain video
  router would have shown that record.
- A *deferred cue* got a later frame, and its reply said so. That is permitted.

## Latency on real processes

| | Release | Commit only |
| --- | --- | --- |
| 250 single cues, p50 ms | 6.7, 5.0, 7.0 | 1.9, 2.1, 2.3 |
| p99 ms | 17.9, 9.3, 15.7 | 11.8, 4.3, 9.3 |
| Sink CPU, % of a core | 38, 35, 37 | 16, 17, 17 |
| 12 arrays of 200 cues, p50 ms | 11.1, 9.6, 14.0 | 4.6, 4.4, 4.6 |
| Maximum ms | 16.7, 13.4, 19.1 | 5.9, 8.2, 9.5 |
| Cues on time, all runs | 100% | 100% |

## Elections on real processes

Each run has 6 elections and 1,080 cues.

| | Release | Commit only |
| --- | --- | --- |
| `leader_kill`, longest gap in a stream, ms | 31.7, 25.3, 32.1 | 22.4, 20.6, 21.5 |
| Cues on time, % | 81, 71, 81 | 47, 99, 99 |
| `leader_pause`, longest gap in a stream, ms | 34.9, 31.8, 27.9 | 28.5, 25.9, 27.5 |
| Cues on time, % | 56, 81, 62 | 44, 81, 99 |
| Late cues, split ticks and mismatch ticks in 36 elections | 0 | 0 |

One burst is 19% of a run's cues, hence the spread. One commit-only run had a blank tick from late
records in a host stall.

## Faults in the simulator

100 seeds per row, with one fault each, in a stream of 100 cues per second for all surfaces. *Slow
disks* take 0.5 to 1.5 times the given time per sync on every voter, for one second (about 10,600
cues per row). A *stall* delays one sync on every voter (about 2,600 cues).

Release had **no late cue, split tick or blank tick in any row**. Deferrals are given as the share of
cues, and the maximum in frames.

| Fault | Release: deferred | Commit only: deferred | Seeds with a defect | Late cues (most frames) | Split ticks | Mismatch ticks |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0 | 0 | 0 | 0 | 0 | 0 |
| Slow disks, 5 ms | 0.1%, 1 | 0 | 0 | 0 | 0 | 0 |
| 10 ms | 39%, 4 | 5%, 2 | 0 | 0 | 0 | 0 |
| 20 ms | 92%, 10 | 87%, 4 | 31 | 43 (1) | 5 | 5 |
| 50 ms | 94%, 25 | 92%, 11 | 100 | 428 (6) | 21 | 19 |
| Stall, 20 ms | 1%, 1 | 2%, 1 | 0 | 0 | 0 | 0 |
| 35 ms | 8%, 3 | 25%, 4 | 19 | 20 (1) | 5 | 5 |
| 50 ms | 17%, 3 | 49%, 5 | 100 | 153 (2) | 8 | 8 |
| 100 ms | 44%, 7 | 66%, 11 | 100 | 201 (5) | 9 | 6 |
| Only the leader's disk, 50 ms | 0.02%, 1 | 0 | 0 | 0 | 0 | 0 |
| Leader killed | 0.9%, 1 | 0.7%, 2 | 0 | 0 | 0 | 0 |
| Leader paused | 2.6%, 1 | 1.5%, 1 | 0 | 0 | 0 | 0 |
| 5% packet loss | 0.4%, 2 | 0.3%, 1 | 0 | 0 | 0 | 0 |

## Decision

Release. It costs 3 to 5 ms per single cue, 5 to 9 ms per array, twice the sink's CPU at 100 cues per
second, and longer deferrals on slow disks. Without a fault the audience sees none of that: both
designs show the cue on the same frame.

Commit only is correct while every commit beats its frame. One 50 ms stall of the voters' disks broke
P1 in every seed and P2 in 8 of 100, and the replies named frames on which the cues did not run. It
is a patch and not a setting, because it gives up those promises.

Not measured: slow media, and a surface that loses both players. Commit only cannot notice either
before it acknowledges.

## Wrong guesses

- Elections were expected to split commit only. None did, in 36 real and 200 simulated ones. An
  election takes 20 to 30 ms, and a commit has at least 33 ms. The case for the release is the disk.
- Splits were expected to be the main defect. A split needs the announcement to straddle the start
  of a tick, which happened in under a tenth of the stalls. Usually all surfaces are late together,
  and the sink with them, so a count of mismatch blanks alone misses most defects.
- Adaptive stamping was expected to cure slow disks. It cannot foresee the first slow sync, and after
  a single stall it defers more cues than a `Reschedule` does.
- The first commit-only build blanked 131 ticks under packet loss. That was the patch, not the
  design: players could now be ahead of the sink, which then fetched from them and not from the
  leader. The simulator figures are from after that one-line fix, which changed no other row. The
  real runs preceded it.
