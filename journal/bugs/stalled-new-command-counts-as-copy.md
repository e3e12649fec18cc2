# After a short stall, a grouped console's new Stop was refused as a copy
Fixed before its release. **Found by** an independent model tester of the clients, in 9 of 9 runs. A regression of [the fix for stalled copies](stalled-stream-copy-fires-again.md).

**Symptom.** The main console alone sent a Stop, and a cue started. The backup's own Stop came 800 ms after the first, by TCP, at the end of a stall of 380 ms. It was
a duplicate, and the stage played on with no alarm. A GO or an action was lost in the same way.

**Cause.** Every command of a stalled stream was also matched from the start of the stall, although the last of a TCP backlog has an exact time.

**Fix.** A TCP command is matched that way only if input follows it. None of 9 runs then failed.

**Cost.** One field in a message between voters. A new command by MIDI, or with input behind it, can still be refused. A copy whose connection
closes in the stall [fires again](closed-stream-copy-fires-again.md).

**Test.** The third case of `GroupedRetryTest.CopyFromAStalledStreamCountsFromTheStartOfTheStall`.
