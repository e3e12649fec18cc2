# A player stays blank while no reachable node has its entries (open)

Open, with no fix in this design. Found by the simulator (seed 7350107).

**Symptom.** The sink has lost its log, and a restarted player reaches neither a voter nor its partner. Its surface is blank.

**Cause.** The sink has resumed from another surface's player, whose projection lacks this surface's actions. No node that the player
reaches has them, and any frame that it rendered would be wrong. Only the whole log on every player would avoid that; see
[the projected feed](../projected-feed.md) for its cost. If the sink reaches the partner, it could relay; that was not built.

The simulator's checks exempt such a player, but only while it reaches no source. They permitted 500 ms after a source returned, and now
the usual 250 ms plus two ticks.

**Test.** `KnownBugRecoveryTest.RestartedPlayerNeedsOnlyTheSink` is the strict form. It runs one sink.
`ErasedPairTest.SinkCannotServeAnotherSurfaceUntilAVoterReturns` shows the blank surface with a pair, and `DisplayChecker` has the same exemption.
