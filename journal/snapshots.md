# Snapshots for players, whole logs for voters

## Problem

A restarted player fetched and replayed the whole log, and every player kept it in memory. Both grow
without bound, and a late release made a player replay it again on its frame thread.

## What can go into a snapshot

A copy of a node's live state is not safe. It may have executed a cue whose cancel it has not seen, or
a release that the sink lost in a power failure; with the log gone it could not undo either. A margin
such as "two seconds before now" fails for a player that is cut off, because its clock says nothing
about what its log lacks. The bound has to come from the log. Each `Outcome` now carries a
`settled_frame`, and the ledger refuses to stamp at or before it. A second evaluator follows released
outcomes only, and the live one rebuilds from it. A player therefore decodes its own cues twice; the
second time is after its record is made.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| Transport | A TCP channel beside the feed; one more feed message | The feed. A surface's snapshot is 16 layers plus its scheduled cues, and the simulator covers it for free. A show with tens of thousands of scheduled cues would need a resumable transfer; it now falls back to the sink's log. |
| Who keeps which surfaces | Every node keeps all; each keeps what it needs | What it needs. The price is that a sink restored from a player cannot serve other surfaces. |
| Voter state | Snapshot the request table and drop the log; keep the log | Keep it. Every request id must be remembered and the history must stay on a majority's disks, so a voter's snapshot would be as large as its log. [Compacted segments](log-segments.md) remove the overhead instead. A voter's start time grows with the history; a [spill file](spill-file.md) later took it out of memory. |

The rejected options were not built.

## Mistakes

- After installing a snapshot, the builder read the tail's older `Outcome` entries and moved its
  position backwards, out of the log. 8 of the first 216 seeds found it, because the simulator draws
  snapshot intervals down to one entry.
- A `Reschedule` in the tail looked like one that had moved final cues, which would have caused a
  rebuild on every release. It was caught on paper.
- The price of per-surface snapshots was underestimated. 13 of 72,670 seeds blanked a surface because
  a sink restored from a player could never again serve a restarted one. The sink now backfills its
  log from the voters. One case remains that the full log on every player used to cover: the sink has
  lost its disk, no voter is reachable, and a player restarts without a partner. Covering it would
  need every player to evaluate every surface. The simulator's blank-tick check is therefore *weaker*
  in that case. A second review rejected the first exemption, which ignored reachable voters and
  partners; it now ends 1 s after either is available, and the backfill has the same deadline.
- Scheduled cues had no limit, so valid requests could have made a snapshot of any size. The review
  found it; `schedule_full` bounds it.

## Restarts disturbed the show, but not through the log

The first measurement of 25 restarts had 35 takeovers, 3 defective ticks and a p99 of 1.37 times the
control. Catch-up was the suspect and was not the cause. The benchmark forked a large process that
also held the consoles, whose send delay rose from 0.7 to 10 ms; and the new player calibrated its
renderer at the real-time priority of its neighbours. With both changed, 12 restarts caused no
takeover and no defective tick, and the ratio was 0.87. For 48 restarts at once it fell from 2.21 to
1.18, on a different machine. An outside test then found the same mistake in voters, which loaded
their log at real-time priority and blanked surfaces on two cores.
