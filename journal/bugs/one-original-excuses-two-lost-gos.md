# A backup console's second GO was lost in a stall with no alarm

**Found by** an independent model tester of the clients, in 6 of 6 runs. [The fix for false alarms](copied-go-raises-false-alarm.md) had missed this case.

**Symptom.** The backup's voter stalled for 2 s. Both consoles sent a GO, which fired through the main one. The backup alone then sent the next, without a cue number.
It did not fire, and no voter had `go_refused`.

**Cause.** The voter kept only its last lost GO, and took that for a copy of the original that the first already copied.

**Fix.** It keeps the last 32, and pairs those of one console with different originals.

**Cost.** Up to 32 searches of the recent GOs for each GO that commits while the alarm stands.

**Test.** `GroupedGoAlarmTest.EachLostGoNeedsItsOwnOriginal`.
