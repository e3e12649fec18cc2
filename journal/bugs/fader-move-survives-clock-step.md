# An old fader value returned after the show clock stepped back

Found by the simulator (seeds 20052404 and 20090319).

**Symptom.** A fader moves while a restarted or replaced sink sets the show time back, by 0.27 s and 1.5 s in these seeds. About
0.15 s later, or after the next election, a value from before the step replaces newer ones. If the fader has stopped by then, the
old value stays.

**Cause.** A pending move keeps its time from the old clock, which is now in the future, so `LevelCoalescer` drops newer moves in
its favour. The log limits that time to the frame of the cue. The copies on the other voters are therefore never superseded, and
those voters log the move again.

**Fix.** Limit the time of a pending move to one frame after this voter received it, by the current clock.

**Test.** Seed 20052404 of `FormerlyFailingSeeds`, which failed without the fix. Any change of the simulator or the protocol can
move a seed away from its bug; there is no scripted scenario.
