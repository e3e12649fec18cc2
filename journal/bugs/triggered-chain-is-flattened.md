# Stop cue, loads and activations ignored a chain that timecode had started

**Found.** By an independent model tester of the cue lists, on real processes. Stop cue did not end such a
chain, and a load dropped its rest. A model tester of the operator's tools found that an activation could
remove its asset.

**Cause.** Anchors listed steps by offset, with no trace of their chains.

**Fix.** Each step names its trigger, and a page carries every chain triggered in its range. Keeping pages by
offset was rejected, because a load would still lose the unarmed rest of a chain. Cost: a cue number and an
offset per step, and larger anchors where long chains overlap.

**Test.** `StopCueEndsATriggeredChainOnlyAfterItsTrigger`, `ResumeDoesNotContinueAStoppedChain`,
`LoadDoesNotChangeATriggeredChain`, `ActivationMayNotRemoveAnAssetOfATriggeredChain` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix.
