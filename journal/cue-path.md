# Who decides that a cue is held

## Problem

A cue may run only if every surface has it before its frame. The starting design committed an entry,
then fed it to the players, collected their acknowledgements at their home voters, aggregated those
at the leader, and only then asked the sink to latch. Before the latch that is a sync and six
sequential hops. It also needed a second acknowledgement path through the sink for players that
reach no voter.

## Options

| Option | Before the latch | Other cost |
| --- | --- | --- |
| A. The leader collects holds after the commit | Sync, then 6 hops | Aggregation, relayed acknowledgements, and the leader must learn from the sink who is ready or dark |
| B. The sink collects holds after the commit | Sync, then 3 hops | One more message per player and batch at the sink |
| C. As B, but entries are fed before they commit | The longer of (sync, 1 hop) and 3 hops | Players and the sink must replace uncommitted suffixes |

Only C was built, so the comparison is by count, not by measurement. A trace of a 200-cue burst at
48 surfaces shows the overlap: the on-air players reported between 2.4 and 8 ms after forwarding
began, and the sync finished at 6.2 ms. In sequence that would have used most of the smallest budget
of 13.7 ms.

## Decision

C. The sink already hears every player on every tick and is the only node that knows which are
ready. A report that reaches the sink also proves the one link that matters. Voters keep no state
about players at all: they push once, and repair is by pull.

Replacing suffixes turned out to simplify recovery. Holds and releases name (term, index), and the
generation is the upper half of the term, so players need no rule about generations: a new
generation is a log with a higher last term.

## What went wrong

- The first version sent "ready" through good records. A sink without a marker cannot judge records
  until it has released, and cannot release until players are ready. Ready now means on time with a
  valid epoch. The simulator then found the same cycle one level up
  ([simulator findings](simulator-findings.md), 1).
- The sink was going to forget results once the leader said their `Outcome` was committed. A forced
  recovery can lose that entry, and "no result" would then have read as "confirmed". It now forgets
  only what a *released* `Outcome` covers.
- The Spin model was written from the design document while the code was being written, not strictly
  before it. Its findings were applied afterwards ([model checking](model-checking.md)).
