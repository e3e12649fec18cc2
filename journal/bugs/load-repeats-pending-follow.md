# A load repeated or lost a cue of a triggered chain

**Found.** By two independent model testers, on real processes. All were regressions from
[the fix for triggered chains](triggered-chain-is-flattened.md). A pending follow that a load gave its own trigger ran twice.
A timecode cue that a load turned into a follow of a started chain never ran. A new simulator check then found, in 5 of 1,500
seeds, that a chain lost its rest if it started between the leader's decision and the frame of the load's update.

**Cause.** The update kept or replaced steps only by comparing their triggers with `first_offset`. `TimecodeChecker` had been
changed to tell runs apart by their triggers, and no check required a chain to finish.

**Failed attempt.** An added step replaced a waiting one with its number and either its offset or its actions. A tester showed
that a renumbering, or undoing the edit, then removed a fade-out from a running chain. The verifier had the same rule and passed.

**Fix.** No step of a started chain is removed. The added step yields if that cue waits or has run at its offset. The update after a load
also carries the rest of the started chains, and adds the steps whose cues it has just disarmed. The checker counts every run of a
cue at an offset again, and requires that a chain loses no step. Cost: a waiting cue that a load gives a trigger at another time runs in its
chain and again at the trigger; the released versions ran it only at the trigger.

**Test.** In `tests/unit/sim/timecode/chase_interruption_test.cpp`. `PendingFollowThatALoadEditsAndGivesATriggerRunsOnce` and
`FollowThatRunsBeforeTheUpdateOfItsLoadRunsOnce` were seen to fail without the fix. These have the cases that the tester's
scripts and the seeds showed: `RenumberingRunsAPendingFollowOnceAlthoughALaterOneIsEqual`,
`PendingFollowSurvivesALoadThatGivesItATriggerAndItsReversal`, `ArmedCueThatALoadMovesIntoAStartedChainRunsOnce`,
`ChainThatStartsBeforeTheUpdateOfALoadKeepsItsFollow`.
