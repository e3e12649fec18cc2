# A stored fader value returned after a second restart

**Found by** the simulator (seed 30037847).

**Symptom.** The show clock stepped back, a later value was logged, and the voter restarted within a second. Its stored value replaced
the later one.

**Cause.** The [limit on a move's time](fader-move-survives-clock-step.md) changed only the copy in memory. The next process read the
old time, which was no longer in the future. The limit also allows one frame, so an older move could outrank one that followed closely.

**Fix.** The voter stores its pending moves again when the limit has changed one. A move is later than every pending move of its fader
that the voter had at its arrival.

**Cost.** One sync after such a step.

**Test.** `FaderRestartTest.StoredMoveDoesNotReturnAfterASecondRestart`, seen to fail without the fix.
