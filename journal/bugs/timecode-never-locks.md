# Batched timecode, or a source named in another letter case, fired nothing

**Found.** From public reports about other products, then run on this one. There was no alarm.

**Cause.** Frames in batches of 102.4 ms exceeded the jitter limit of 25 ms. Source names were compared
exactly.

**Fix.** For 1 s after two consecutive labels arrive within 5 ms, consecutive labels may be 130 ms late. A
higher limit at all times would delay the trim of a real step. Names match in any letter case. A list that
names no configured source raises `timecode_reader_missing`. That alarm at first still compared letter case, and so
was raised for a list that chased.

**Test.** `FramesThatArriveInBatchesAreChased`, `SourceNameMayDifferInLetterCase` in
`tests/unit/sim/timecode/chase_interruption_test.cpp`, seen to fail without the fix, and `ShowAlarms.NamesOnlyTheListsWhoseSourceHasNoReaderInAnyLetterCase`.
