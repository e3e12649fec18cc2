# A standby stayed off air if only its partner had a large snapshot

**Found by** a model tester. A regression of [the limit on snapshots](large-snapshot-blanks-surface.md).

**Cause.** A partner never sent a snapshot with over about 512 KiB of scheduled cues. The standby asked for the entries instead, which neither the partner nor a sink
without its log has.

**Fix.** A partner that lacks the entries sends the snapshot once the standby has asked in vain for 100 ms.

**Cost.** That can blank 1 to 3 ticks, which [stays open](large-snapshot-blanks-surface.md).

**Test.** `LargeSnapshotTest.StandbyCatchesUpAfterTheSinkHasLostItsLog`.
