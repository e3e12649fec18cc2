# A backup reader fired cues after the source had stopped

**Found.** By an independent model tester of the clients. MTC reported a stop, Art-Net only fell silent, and a
cue 1 s later fired.

**Cause.** The reader with the latest frame was selected, and it freewheeled.

**Fix.** A reader that has been silent for 90 ms yields to a stop, unless its last frame is 200 ms or more
after that stop. Yielding at once would stop the chase when only the main reader freezes. A cue within those
90 ms and the lead can still fire.

**Test.** `SilentBackupReaderDoesNotFreewheelAfterAStop` in `tests/unit/sim/timecode/chase_interruption_test.cpp`, seen
to fail without the fix.
