# A sink waited 1 s for a clock source that had ended

Found by the simulator (seed 20005048).

**Symptom.** The whole rig reboots. A second process in one player's slot survives, answers the new sink over a slow link, and
ends. The sink starts its clock only after 1 s. The election that follows has a split vote, so the cluster is not ready 1 s after
the last fault.

**Cause.** `ReferenceClock` keeps an inaccurate sample for 1 s while it waits for a better one. It does so even when the latest
reply of every node, the sender of that sample included, has no show time.

**Fix.** Discard an inaccurate sample as soon as no node that has answered has the show time.

**Test.** Seed 20005048 of `FormerlyFailingSeeds`, which failed without the fix. Any change of the simulator or the protocol can
move a seed away from its bug; there is no scripted scenario.
