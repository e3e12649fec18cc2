# After a restore from backups, a voter could never be replaced

**Found by** an independent model tester of the operator's tools. After the backup, voter-0 had moved to a spare and back. On the
restored cluster, every `replace voter-0` ended "unconfirmed after 10 s".

**Cause.** The idle spare still knew generation 2, so the command proposed 3. The leader knew 0, and accepted only 1.

**Fix.** The leader accepts any later generation. A repeated proposal is still appended once. Proposing 1 would not work, because the
spare would ignore it.

**Cost.** The skipped generations count toward the limit of 255.

**Test.** `LoggedAssignments.AppendsOnceAGenerationBeyondThoseThatARestoreHasLost`.
