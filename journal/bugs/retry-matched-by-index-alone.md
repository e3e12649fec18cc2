# A reused id got the old answer from a former leader

**Found by** the simulator (seed 50055426), and diagnosed by an independent model reviewer.

**Symptom.** A request's id was sent again after a start of a performance, to a leader that was cut off. It got the first use's acknowledgement and never ran.

**Cause.** That leader logged the request at index 418 and remembered the index. The new leader's log had the first use at 418, and replaced the entry.

**Fix.** A match is the index together with the record's `forward_id`.

**Cost.** 8 bytes per pending request.

**Test.** The seed is in `FormerlyFailingSeeds`, and failed without the fix. There is no scenario, so a change that moves the seed loses the test. It was not shown on real processes.
