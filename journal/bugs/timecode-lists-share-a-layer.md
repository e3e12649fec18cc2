# One timecode list blacked the song of another

**Found.** By an independent model tester of the cue lists, on real processes. With one list per song on one
layer, a jump or a resume emptied it.

**Cause.** Each anchor restored its list's layers from that list alone, and the last anchor won.

**Fix.** `cuelist/chased_layers` plays the lists that start through together, and leaves a layer whose last
play or stop belongs to a list that keeps running. The first anchor of the entry carries all layers, because a
later one would overwrite the first one's due steps. The first version also applied the fades of lists that
keep running; it disagreed with the simulator's model in 11 of 210 seeds, and now ignores them. Cost: a start
reads the passed cues of every chased list; the time was not measured.

**Test.** `ListsThatShareALayerRestoreTheLastClipOfAny`, `ListThatALoadAddsLeavesTheClipOfARunningList`,
`StartOfAnotherSourceLeavesTheClipOfARunningList` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to
fail without the fix.
