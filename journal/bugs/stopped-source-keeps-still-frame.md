# A stopped source kept its still frame over a song

**Found.** By an independent model tester of the cue lists, on real processes, in 4 of 4 runs. It was a regression
from [the fix for shared layers](timecode-lists-share-a-layer.md). One source stood 2 s after its cue, another started
60 s into a song on the same layer, and the picture stayed frozen.

**Cause.** The stopped list's cue was dated from its locate, which made it later than the song's cue.
`ResolutionChecker` let a restore omit any layer on which another list had played.

**Fix.** A stopped list counts only in a locate of its own source, and a start takes precedence over a locate in the
same entry. Keeping stopped lists with the lowest precedence was rejected: after a jump to before the song, the layer
would belong to the stopped list, and the song would play on. The rule now depends only on the log, so the checker
requires exactly the expected layers. Its first exact version failed 4 of 400 seeds by its own mistake: it counted
the previous day's cues of the other list. The second failed 2 of 2,000 by omitting them after a load had moved the list
across midnight. Cost: a start before its first cue empties a stopped source's still frame, as
in the released versions.

**Test.** `StoppedSourceYieldsItsLayerToASourceThatStarts` and `LocateYieldsItsLayerToAStartInTheSameEntry` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix.
