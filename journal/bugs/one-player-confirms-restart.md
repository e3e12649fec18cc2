# A sink that restarted with one player, while cut off, muted a running show

Fixed before its release. **Found by** an independent model tester of the core. A regression of [the start without a quorum](marked-sink-waits-for-quorum.md).

**Symptom.** When the link returned, every clock stepped back by the sink's outage, and the outputs stayed black until a restore.

**Cause.** The marker of any one player was taken for a restart of every process.

**Fix.** Most of the players must have answered with a marker. [One voter](isolated-sink-starts-era.md) had the same effect.

**Cost.** With fewer players and no voter, the sink stays dark.

**Test.** `SinkThatRestartsWithOnePlayerWhileCutOffInheritsTheClock`.
