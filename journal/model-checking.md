# Model checking the protocols

## Problem

The rules for releases, outcomes, leases and returning voters rested on argument. Their failures
need several rare events in a fixed order, which random tests seldom produce. The models are in
[spec/](../spec/README.md).

## What the models found

Within the bounds, nothing broke the release step, the leases, or ordinary and cold elections. All
findings involve a power loss at the sink or a forced election.

| Finding | Variant | Result |
| --- | --- | --- |
| After a power loss, a player's old release contains a cue but not the `Reschedule` that moved it. The first implementation took that as a confirmation, and could acknowledge a cue on a surface that was then blank. | `CONFIRM_BY_CUE_INDEX` | Code changed: the release must contain the `Reschedule`. |
| A paused forced leader counted a voter that had led a later term and then lost its disk. | `ELECTOR_BY_NAME` | Design changed: a recovering voter counts only in the incarnation that voted. |
| The design claimed that a new generation has unused terms. Two forced elections choose the same term if a disk is lost between them and the sink has not heard of the first. | `LIMIT_SINK_MISSES_TERM`, `LIMIT_LOSS_WHILE_FORCED` | Documented. A fix needs the sink to store and grant each generation. |
| A cancel can be released, lost in a power failure and then refused. Its acknowledged target may miss its frame. | `LIMIT_LOST_CANCEL` | Documented. |

## What only reading the code found

Comparing the implementation with the models showed four defects in what the models abstract.

- The model assumes that a marker is current. A data directory that is moved to another host and
  back meets a stale one. The voter discarded every later record and stayed admitted.
- The marker was erased before a detected rollback was synced, so a crash could hide the rollback.
- Outcomes are per request in the model, but cover a prefix in the code. One distant cue on a dark
  surface blocked the answers to all later cues.
- A player's report was not counted if it arrived before presentation started, and was not repeated.

## Wrong guesses

- We expected players to have to ignore old tallies, and first modelled that as a property. The code
  adopts any tally, which is safe: the sink rejects the resulting record and sends another. The
  obvious filter, accepting only a higher fence, is harmful. A restarted sink can have the holder's
  epoch with no holder, and the model showed the player stuck on it.
- We expected a restarted sink to need epoch 2 × (frame + 1) for its first open frame. The model
  passes with 2 × frame, as in the code, and fails with 1 × frame.
- The first history property counted what players render. It failed at once: a player that misses a
  cancel renders the target. The sink blanks that record, so the property now counts what is presented.
- `READMIT_BY_NAME` first passed 2.6 million states. To save states the leader could not append two
  `Readmit` entries in a row, which removed the later entry that the bug loses. Only the requirement
  that each variant fails exposed this. Likewise `OVERWRITE_OUTCOME` passes with one round and needs two.

## Keeping the searches small

The models have no channels. A sent message stays deliverable, which gives loss, delay, duplication
and reordering without queue states.

The first cue model, with one request, had not finished after 3.7 million states and 40 s. It
finished in 1.0 million states and 2.5 s after four changes, which were not measured separately: an
optional feed, clearing unused report fields, guarded processes in place of `select` loops, and `-O2`.

Five voters with three entries had not finished after 8.7 million states. With two entries the
search completes, but has room for an election or a readmission, not both. So a delayed vote across a
readmission is checked only with three voters.
