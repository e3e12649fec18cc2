# The sink kept writing to a deleted frame log

Fixed. **Found by** an independent model tester of the operator's tools. The last release has it too.

**Symptom.** The sink's disk was full, and the operator deleted the files in `frames`. The alarm `frame_log_failing` ended, but the next performance was not recorded.

**Cause.** The writer kept the deleted file open until it had 64 MiB.

**Fix.** It starts the next part if its file has no link. `verify` still reports the deleted parts as missing.

**Cost.** One `fstat` per tick, on the writer's thread.

**Test.** `FrameLogWriter.StartsAnotherPartIfItsFileIsDeleted`.
