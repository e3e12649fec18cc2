# The console stayed on a voter that could not send

**Found by** an independent model tester of the clients, in Chromium.

**Symptom.** The page's voter could receive but not send. Every GO and Stop ended `unconfirmed`, and a panic only muted, although the page
had a link to the leader.

**Cause.** Such a follower still names its leader, and the page ranked links by that. An earlier fix had corrected only the status and the command line.

**Fix.** A voter ranks lower once it has been absent from its own `healthy_voters` for 500 ms.

**Rejected.** Ranking by each single status. A voter is unhealthy after 50 ms of silence, so every short stall would have moved the page.

**Cost.** A command in the first 500 ms of the fault goes to that voter first, and is repeated through the next.

**Test.** `test_page_leaves_a_voter_that_cannot_send`, which failed without the fix.
