# Commands on two connections swapped in a stall

**Found by.** An independent model tester of the clients.

**Symptom.** GO and, 150 ms later, Stop reached a stalled voter on two connections. Both were acknowledged, and the cue
played on.

**Cause.** Sockets are read in the order in which they became readable, and a status poll had made the second one first.

**Fix.** After a stall, the control thread collects the backlog for up to four turns, and sorts its requests by arrival.
Each stream keeps its order.

**Cost.** TCP gives a backlog the time of its last byte. A command that had later input behind it on its connection
therefore [followed a later command](tcp-backlog-has-one-time.md) of another one.

**Test.** `test_stalled_commands_on_two_connections_keep_their_order`
