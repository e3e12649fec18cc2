# After a stall, an older fader value of a second input replaced the newest

**Found by** an independent model tester of the clients, in 18 of 18 runs. Release 91e9335 fails too.

**Symptom.** In a stall of 300 ms, a layer got 0.1 by OSC, 0 from another input, and 0.9 by OSC. It stayed black.

**Cause.** A voter applies its own values in the order of reading, socket by socket. Only requests were sorted.

**Fix.** After a stall, a value is dropped where one that was read before it has certainly arrived later.

**Rejected by analysis.** Sorting the values would move them past the requests of their own connection. It would also let
[a TCP value with input behind it](tcp-backlog-has-one-time.md) replace more newer ones. A first version compared with the time that the voter
assigns, and so would have dropped a newer MIDI value, which is dated at the start of the stall.

**Test.** `LevelBacklogTest.ValueThatIsReadLaterLosesOnlyToOneThatCertainlyArrivedLater`
