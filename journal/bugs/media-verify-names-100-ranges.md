# `media verify` named only 100 damaged ranges of a file

**Found by** an independent model audit of the manual, which had been reworded from "names each damaged chunk" to match the code.

**Cause.** A fixed limit on the list of ranges.

**Fix.** The limit is removed.

**Cost.** 16 bytes of memory per range and player, and a long line for a file with scattered damage.

**Test.** `StageMediaTest.CheckNamesEveryDamagedChunk`.
