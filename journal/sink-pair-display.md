# The display of a sink pair

## Problem

The [model](sink-pairs-model.md#display) gives the display a perfect memory and one clock. The recordings have neither: each sink writes
its own frame log, on its own host, and rotation, a crash or `collect` can cut either log short. `verify`, `export`, `report` and the
simulator all need the same answer, in constant memory.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the promises are checked | `DisplayMerger` produces one stream of ticks, and the existing checks read it. A second set of surface checkers follows each sink. | Checking only the displayed records. A wrong picture of the backup would stay unseen until the main failed. |
| When an assertion counts | From the first tick that starts after it. A tick repeats its epoch, and counts as an assertion once it has been closed. | Applying a tick's epoch to that tick. A backup that closes 5 ms late would blank a picture that the main had already shown. |
| How an assertion reaches the file | The tick thread waits up to 1 ms for the writer thread, once per epoch. The writer then syncs. | A write on the tick thread: a hung disk would stop the survivor at the moment of failover. No wait: a crash just after the hold would leave an excluded sink on the recorded display. |
| A tick that no sink closed | Blank, unless every next output is the first of its run, or a sink dropped it. | Always a gap. A survivor that stopped presenting for a while would pass as "not recorded". |
| Two hosts' clocks | The offset of the last tick that both closed. | The selected sink's own time. Stalls and cut-offs would not match the ticks after a failover. |
| A host stall | It excuses a blank only if no punctual sink was in doubt. That needs a flag in the tick. | Inferring doubt from a tick without a presented record. Stalled players leave the same tick. |
| The frame logs of a replaced sink | `collect` asks each host for each earlier host generation, and stores `former-N`. | Renumbering the runs into one directory. A replaced sink can run on, and its ticks then overlap its successor's. |

The flags share the varint of the mute, so a single sink's log has the same bytes as before.

## Limits

- If the disk delays an assertion by over 1 ms and the process dies before the write, the merged logs show the excluded sink until the
  survivor's restart asserts again. The verifier may then report wrong frames that no display showed.
- The merge uses tick numbers. An excluded sink that continues an old era while a new one runs is compared with the wrong instants, but its epoch is lower.
- The system tests cannot drop unsynced writes. Their power loss kills every process and deletes the markers.

## A wrong guess

I first merged a copy from `collect` to the end of the longer log. The sinks are copied one after another, so the pair would look
non-redundant for the duration of the copy, and a stall of the backup in that time like a blank.
