# A player on the sink's former host confirmed its stale marker

Fixed before its release. **Found by** an independent model tester of the core. A regression of [the start without a quorum](marked-sink-waits-for-quorum.md).

**Symptom.** The sink and that player started 3 s before the rest, and presented from tick 47 after tick 354. The current voters did not correct the clock.

**Cause.** [One player sufficed](one-player-confirms-restart.md). The sink also accepted a late voter of an equal era, although both runs had started theirs at the same marked tick.

**Fix.** Most of the players must answer, and a late voter's presented tick is compared too.

**Cost.** As for that bug.

**Test.** `PlayerOfTheOldHostConfirmsNoStaleMarker`.
