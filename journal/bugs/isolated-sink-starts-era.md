# A sink that restarted with one voter, while cut off, muted a running show (partly open)

Fixed unless half of the players restart with them. **Found by** an independent model tester of the core. The last release has it too.

**Symptom.** The sink and one voter of three restarted without a reboot, while their link was down for over 500 ms. When it returned, every node's clock
stepped back by the sink's outage (157 frames), and the outputs stayed black until a restore.

**Cause.** One voter without a clock was taken for [a restart of every process](marked-sink-waits-for-quorum.md).

**Fix.** With a minority of the voters, half of the players must have answered too. Fewer cannot present every surface.

**Cost.** After a restart of every process, a minority of the voters with fewer than half of the players gives no picture.

**Tests.** `IsolatedSinkTest`. `KnownBugIsolatedSinkTest.RestartWithHalfOfTheRigInheritsTheClock` has the open case.

**What cannot be decided.** If half of the players restart on the sink's side, they answer the same whether the other nodes are cut off or dead. Waiting would
leave the stage dark after a restart of the rig without one of its two racks.
