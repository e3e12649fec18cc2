# Ditto marks in a sheet dropped a cue

**Found by** an independent model tester of the operator's tools. A tab-separated sheet had an unquoted `"` in the Notes of two rows. The import
succeeded without the second of those cues.

**Cause.** The two marks are valid CSV: one quoted cell that contains the rest of the first row and the start of the second.

**Fix.** A quoted cell with a line break is refused, with its row and column, if both of its marks stand alone in a cell, or if the sheet is
tab-separated and the cell has the tabs of a whole row.

**Rejected.** A first version refused any tab in such a cell, and failed the property test of the dialects. Counting commas
would refuse ordinary notes with commas. So in a sheet with commas, a quotation that opens in
one row and closes in another remains one cell, as CSV defines it.

**First version.** It [missed a sheet with spaces around its separators](spaced-ditto-marks-drop-cue.md).

**Cost.** A real cell of those two forms must be edited.

**Test.** `StrayQuoteTest.RefusesMarksThatWouldMergeRows`, seen to fail without the fix.
