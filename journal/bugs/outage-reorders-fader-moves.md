# A fader move from an outage replaced a later one

**Found by** the simulator (seed 94 with 2 sinks, and 20078 and 20313 with 6). A rig with one sink had both faults too.

**Symptom.** A desk moved a fader through two voters while no show clock ran. Afterwards the earlier value won.

**Cause.** A voter dates such a move just after the start of the new era, and after the levels that the old era had logged.

1. It left the date of a move from long before the outage alone, and told the two apart by its wall clock. After a power loss the wall clocks differ by a second, so
   one voter raised its earlier move and another did not raise its later one.
2. It read the old era's levels when it first had the new time. A paused voter had applied levels of the new era by then.

**Fix.** The clock's bound says whether its era skipped. If so, the time of the outage exists in the new era, and no move is raised.
A voter notes the levels as soon as it hears of an era, before it applies the entries that came with that message.

**Tests.** `FaderRestartTest.MovesDuringAPowerLossKeepTheirOrderDespiteTheWallClocks` and `...MoveOfAVoterThatGetsTheTimeLateReplacesNoLaterLevel`, both seen to fail without the fix.

**Open.** The second fix has a cost, which a review found. A voter that is cut off from before the last tick until the new era has started lacks the levels that were logged after that tick.
It dates a move from the outage before them, and the move is lost. Before the fix, the voter had usually applied those entries when it got the time.
Both faults have one cause: the log of a rig with one sink does not say where an era starts, so a level up to 300 ms after that time may belong to either era. A fix would log the start.
`FaderRestartTest.MoveOfAnIsolatedVoterReplacesALevelThatWasLoggedAfterTheLastTick` is the expected failure.
