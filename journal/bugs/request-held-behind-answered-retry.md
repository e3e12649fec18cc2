# A request waited for a retry that had already been answered

Found by the simulator (seeds 20045026 and 20090163).

**Symptom.** Just after `performance end`, a voter receives a retry of an earlier request and then a new request. The new one is
logged 5 to 8 ms late, and runs one frame late, without any fault.

**Cause.** Until the retry is classified it may be a new request, so the voter names it as the predecessor of the next one, which
the leader holds. A retry is never forwarded. Only the voter's next retransmission, which names no such predecessor, ends the
hold.

**Fix.** Forward the later attempts again as soon as such an attempt is classified as a retry.

**Test.** Seed 20045026 of `FormerlyFailingSeeds`, which failed without the fix. Any change of the simulator or the protocol can
move a seed away from its bug; there is no scripted scenario.
