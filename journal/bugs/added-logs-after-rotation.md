# Adding a replaced sink's logs damaged a rotated recording

**Found by** an independent model tester of the operator's tools. After the manual's recipe, a passing recording was a
`damaged_recording`.

**Cause.** The recipe renumbers the frame logs, but `frames/rotated` names the last removed one by its old number.

**Fix.** The manual now says to verify the old logs in a copy of their own if the new sink has rotated. The program is unchanged.

**Test.** None in CI.
