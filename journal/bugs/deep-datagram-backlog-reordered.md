# An HTTP command passed an earlier UDP one in a deep backlog

**Found by.** An independent model tester of the clients.

**Symptom.** A voter stalled for 400 ms beside 16 OSC faders. A UDP GO and then an HTTP Stop arrived, and the cue played
after the acknowledged Stop.

**Cause.** The [sort of a backlog](stalled-connections-reordered.md) waits four turns, and a turn read 32 datagrams.

**Fix.** A turn goes on reading the datagrams that arrived in a stall, for up to 50 ms.

**Cost.** After a stall, other inputs wait for that reading. A backlog that takes over four such turns is still sorted
in parts.

The same limit let the sort [move a TCP Stop before an earlier UDP GO](stalled-stop-passes-datagram.md).

**Test.** `DatagramBacklogTest.WholeBacklogOfAStallIsOneInput`
