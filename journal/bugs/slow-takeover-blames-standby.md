# `slow_takeover` blamed a standby that could not receive

**Found** during the work on the [verifier](../verifier.md). `verify` reported P3 as violated, although the fault was
the network's. On a real cluster: drop all packets to a standby, send a GO, kill its partner, and heal the link after 200 ms.

**Cause.** The frame log had only what the sink received. A standby that sent in time but heard nothing left
the same records as one that took over too slowly.

**Fix.** Each record says whether its player has received anything from the sink since its previous frame. The sink asks both
players for the record of a blank tick, so a standby that can receive has heard it by the second and the third. If its record
there says otherwise, the blank ticks so far count as ticks without a record. A long gap is then a dark interval, which still fails
`--strict`. The player notes the message before it handles it, so one that ignores the sink by a defect is still blamed. Other
ticks prove nothing: the sink is silent before the first blank, and once the surface is dark.

**Rejected.** Excusing a standby whose records were already stale would also excuse a player that never follows the fence.
Logging the copy that a standby sends on request would excuse one that ignores the sink, and every recording of 0.1.0.

**Cost.** One field in each record's datagram, and a flag in version 3 of the frame log, on blank ticks only. Recordings of 0.1.0 lack
it, and are judged as before. If over 48 players lack a record, the sink asks only 48, so a slow takeover may pass as a dark interval.

**Tests.** `TickChecks.DoesNotBlameAStandbyThatCouldNotReceive`, `BlamesAStandbyIfTheSinkWasSilentOnlyWithoutARequest`,
`BlamesAStandbyForThreeBlankTicksAfterItCouldReceiveAgain` and `StandbyReception`.
