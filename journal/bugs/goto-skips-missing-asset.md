# Go to skipped the clip of a missing asset

**Found.** By an independent model tester of the operator's tools, in 3 of 3 runs, also in the released version. Go to was
acknowledged although an earlier cue's clip needed an asset that the active version lacked. That layer was empty, or had the
clip before.

**Cause.** The state before a cue treated such a `play` as playback does: it did nothing.

**Fix.** Go to and Back are refused as `unknown_asset` if that clip would be on a layer afterwards. A later `play` or `stop` of the
layer removes the need, also one in the named cue, so Go to can still pass a broken cue.

**First version.** The refusal's message [blamed the named cue](goto-refusal-blames-named-cue.md).

**Cost.** A missing clip that has only faded out refuses them too. A GO with the cue number still fires the cue, without the state.

**Test.** `GotoMissingAssetTest`. `RefusesAStateThatNeedsTheAsset` was seen to fail without the fix.
