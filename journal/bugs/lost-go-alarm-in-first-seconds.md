# In the first 2 s of show time, a lost GO had the wrong frame

**Found by** the model that reran an earlier tester's script, whose set-up failed with and without its changes.

**Symptom.** A GO that came 0.5 s after a lost one did not clear `go_refused`.

**Cause.** A GO that expires in a stall is dated 2 s back, and the clock limits that to frame 0. Adding the 2 s again gave a time in the future.

**Fix.** For frame 0, the tracker computes the frame from the GO's age.

**Test.** `GroupedGoAlarmTest.LaterGoClearsTheAlarmInTheFirstSecondsOfAShow`
