# After a stall, the commands of two UDP ports ran in the wrong order

**Found by** an independent model tester of the clients, in 9 of 9 runs. Release 91e9335 fails too.

**Symptom.** In a stall of 300 ms, a voter got an OSC fader value, an MSC GO and an OSC Stop. The Stop ran before the GO.

**Cause.** The [sort of a backlog](stalled-connections-reordered.md) keeps the order of each stream, and all datagram sockets counted as one.

**Fix.** Datagrams are sorted by their own times, which already ascend for each socket.

**Test.** `BacklogOrderTest.DatagramsOfTwoSocketsKeepTheirOwnTimes`
