# A leader with a slow link kept the lead

**Found by** an independent model tester of the core.

**Symptom.** A delay of 20 ms on the leader's input deferred every cue by 6 frames, and at 200 ms all were refused. The status was `ready` and `redundant`.

**Cause.** The leader judged its quorum by the arrival of replies, never by their age. Only a slow disk caused a handover.

**Fix.** Each voter measures the round trips of its clock probes to the sink. A leader whose round trips have all taken 12 ms for 1 s hands
over to an up-to-date follower whose own have taken at most 3 ms for as long. A link with some fast round trips causes no handover. A second tester measured 1.1 to 1.5 s until the handover of the first version.

**Rejected.** Dating replies by their requests: an overloaded follower would then unseat the leader. Comparing round trips to the followers: the leader cannot
tell its own link from theirs, so a network that is slow for all would change its leader every second.

**Regression.** The first version [counted the time for which the sink holds a deferred probe](deferred-probe-counts-as-slow-link.md).

**Wrong tests.** The first tests used the simulator's random delay, which leaves many messages fast, and passed only because of that regression. With a fixed
delay they passed again, but a reviewer saw that one had also found a real weakness: a single fast reply made a follower a successor. It now needs 1 s of them.

**Cost.** One flag in each reply. A follower with a slow link still counts as healthy.

**Tests.** `SlowLeaderLinkTest` and `RoundTripMonitorTest`. Each has a case that failed without its fix.
