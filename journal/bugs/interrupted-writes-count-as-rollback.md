# Two interrupted writes counted as a rollback

Fixed. **Found by** an independent model tester of the core.

**Symptom.** One voter of three was dead. On another, a sync failed, and failed again after its restart. When the disk worked again, the voter
logged `disk_rollback_detected` and was `empty`, so the quorum was lost until `cuelock recover --force`.

**Cause.** A voter discards one record after the marked one if the marker names its writer. The second process named itself in the marker before it had
replaced the record of the first, so the third found a record of an unknown writer.

**Fix.** The record that replaces a discarded one carries the same writer, and the marker keeps naming it until that write has completed.

**Test.** `InterruptedWriteTest`, which kills a voter 20 times during slow syncs.
