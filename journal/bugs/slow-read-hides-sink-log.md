# After one slow read, a sink never returned to its intact log

Fixed before its release. **Found by** an independent model tester of the core. A regression of [the read timeout](sink-start-waits-for-disk.md).

**Symptom.** Every voter lost its disk, and one read of the restarting sink took 1.5 s. It presented from a player's projection, and the voters stayed in `no_quorum`.

**Cause.** The sink returned to its own log only while it had no picture.

**Fix.** It also starts again when the voters need its log and the read has ended.

**Cost.** That restart interrupts the picture.

**Test.** `test_presenting_sink_returns_to_its_log_if_the_voters_need_it`.
