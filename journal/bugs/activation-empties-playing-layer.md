# An activation emptied a layer whose asset it removed

**Found** by an independent model tester of shows. The operator got no refusal and no earlier warning.

**Cause.** The leader protected scheduled cues and chains, but not running layers.

**Fix.** The leader refuses the activation with `asset_in_use` and names the layer. `--force` empties it, so an urgent
rollback is not blocked. The leader does not evaluate layers on the cue path, so it plays the end of its log on a copy of
its snapshot, and only for a version that removes an asset. Cost: a script that relied on the emptying needs `--force`, and
so does such an activation while the leader's snapshot is over 8,192 entries behind. The time was not measured.

**Two holes in that fix.** It exempted every layer at opacity 0, so an activation ended a chain that followed such a clip.
That chain and a waiting fade-in now count. And a `Reschedule` repeated only the check for waiting cues, so a cancel or Stop
that became too late left the activation behind it unchecked. Stamping and rescheduling now call one function.

**Test.** `test_activation_does_not_empty_a_playing_layer`, which was an expected failure, and
`tests/unit/sim/cue_path/playing_layer_test.cpp`.
