# On a full disk, a lowered frame log budget removed nothing

**Found by** an independent model tester of the operator's tools. The sink stayed at `frame_log_failing`.

**Cause.** Rotation writes the file `rotated` before it removes a part, so that the part does not look lost.

**Fix.** If that write fails for lack of space, the removal comes first.

**Cost.** If the second write fails too, `verify` can report that part as missing.

**Test.** `test_rotation_frees_a_full_disk`.
