# A Stop just before a load also applied to the load's new lists

**Found.** By the simulator, in seeds 20064886 and 20095676: "resumes without a pause or Stop".

**Symptom.** A load adds a list whose timecode is already rolling, within milliseconds after a Stop. The list starts as if it had
been stopped: its layers stay empty until their next cues. In seed 20095676 the Stop has index 556, the first load 557, a
`Reschedule` 559, and the start 581.

**Cause.** A load resets `ListState::stop_frame` in both `transport` and `decided_transport` at once. A Stop that is still undecided
is applied again later, by its `Outcome` or by a `Reschedule`, and then sets `stop_frame` in the lists of the later load.

**Fix.** After applying an entry that precedes the load again, the ledger resets `stop_frame` of the lists that are neither
chasing nor paused. A chasing list keeps it, because a pause may follow before the load. Only the leader's choice of anchors reads
`stop_frame`, so existing logs keep their meaning.

**Test.** Seed 20064886 of `FormerlyFailingSeeds`, which failed without the fix. Any change of the simulator or the protocol can
move a seed away from its bug; there is no scripted scenario.
