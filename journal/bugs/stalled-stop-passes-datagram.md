# A stalled TCP Stop ran before an earlier UDP GO
Fixed before its release. **Found by** an independent model tester of the clients, in 2 of 2 runs. A regression of [the fix for TCP backlogs](tcp-backlog-has-one-time.md).

**Symptom.** In a stall of 300 ms, a voter got 48 UDP fader values, a UDP GO, and a TCP Stop with input behind it. The cue played after the Stop.

**Cause.** The sort put the first command of a connection before all that was read later. That is wrong for a UDP socket, of which a turn read 32 datagrams.

**Fix.** A turn [reads the whole backlog of a stall](deep-datagram-backlog-reordered.md), for up to 50 ms.

**Cost.** Other inputs wait for that reading.

**Test.** `DatagramBacklogTest.WholeBacklogOfAStallIsOneInput` covers the reading. No test has this order of commands; the tester's script passes.
