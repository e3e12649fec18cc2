# A load that removed a list ended its running chain

**Found.** By an independent model tester of the cue lists, on real processes. A chain that timecode had started lost
its remaining cues, although one that a GO had started kept them.

**Cause.** The leader logged a stop anchor, which ends the whole timecode sequence.

**Fix.** That anchor has `keeps_chains`, and the steps that were triggered continue as an ordinary chain. By itself
this would run them twice if the load only renames the list, so the start of a list removes its own steps from such a
chain: those with the same number, and the same offset or trigger. A first version matched the number and the actions, and a
tester showed that it both dropped and repeated cues. An update without steps was rejected, because the leader cannot tell when to end that sequence.

**Test.** `LoadThatRemovesAListKeepsItsRunningChainButNoLaterTrigger` in `tests/unit/sim/timecode/chase_interruption_test.cpp`,
seen to fail without the fix; `StopEndsTheChainOfARemovedList`, `LoadThatRenamesAListRunsItsChainOnce` and
`LoadThatRenamesAListAndEditsAWaitRunsTheFollowOnce` guard it.
