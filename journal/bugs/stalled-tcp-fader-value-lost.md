# A TCP fader value was lost after its 202 in a short stall
Fixed before its release. **Found by** an independent model tester of the clients, in 4 of 4 runs. A regression of [the fix for TCP backlogs](tcp-backlog-has-one-time.md).

**Symptom.** A follower stalled for 300 ms, and the leader ran a `level` cue of 0. A console then moved two faders on one connection to that follower. The first
layer stayed black.

**Cause.** A value with input behind it was dated at the start of the stall, so the earlier cue superseded it.

**Fix.** That rule was undone. The value counts from the last input of its backlog.

**Cost.** An older TCP value can again replace a newer level. That [stays open](tcp-backlog-has-one-time.md), because the true time is unknown.

**Test.** None of its own; the tester's script passes. `KnownBugBacklogTest.LaterInputDoesNotRenewAFaderValue` shows the cost.
