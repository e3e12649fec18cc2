# A reused id was `unconfirmed` without a fault

**Found by** the simulator, in seed 30084843.

**Cause.** An old id reached a follower less than a millisecond before the `Outcome` of a start of a performance. The follower took
it for a possible retry and forwarded later requests. Once it proved to be new, it could no longer be logged in order.

**Fix.** While a change of performance is undecided, later requests wait for that classification too, for at most 50 ms.

**Cost.** One round trip between voters, for requests that follow a repeated id during a change.

**Test.** `RequestReuseTest.ReusedIdKeepsItsOrderOnAVoterThatLacksOnlyTheOutcomeOfTheStart`.
