# Ditto marks with a space beside them dropped a cue

**Found by** an independent model tester of the operator's tools. [The fix for ditto marks](sheet-ditto-marks-drop-cue.md) had missed this case.

**Symptom.** A typed sheet with spaces around its commas or bars imported 3 of 4 cues, with status 0. In one, cue 2 played the asset of cue 3.

**Cause.** The check for marks that stand alone read the first and last byte of the untrimmed cell.

**Fix.** It ignores spaces at both ends.

**Cost.** A real quoted cell of that form must be edited.

**Test.** `StrayQuoteTest.RefusesMarksThatWouldMergeRows`.
