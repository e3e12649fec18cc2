# The rig is muted when a sink returns with the show time (fixed)

**Found by** [an experiment](../experiments/fewer-relays.patch) that shifted the timing of an existing test. The voters and the other sinks restart while they are cut off from one presenting sink and the players.

**Cause.** When the partition ends, that sink's seal reaches the leader at once, but it stays suspect for 50 ms. The planner ignored suspects, found that every other sink needed an era, and started a muted one. They would have had the time a few ms later.

**Fix.** A suspect that has just reported that it has the time counts too.

**Test.** `PartitionedColdStartTest.ReturningMemberWithTheTimeStartsNoEra`.
