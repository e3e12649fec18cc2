# After a stall, the commands of two UDP ports ran in the wrong order

**Found by** an independent model tester of the clients, in 9 of 9 runs. Release 91e9335 fails too.

**Symptom.** In a stall of 300 ms, a voter got an OSC fader value, an MSC GO and an OSC Stop. The Stop ran before the GO.

**Cause.** The [sort of a backlog](stalled-connections-reordered.md) keeps the order of each stream, and all datagram sockets counted as one.

**Fix.** Datagrams are sorted by their own times, which already ascend for each socket. A second model tester showed that this, and
[the fix for faders](stalled-fader-inputs-reordered.md), [needed a detected stall of 80 ms](undetected-stall-reorders-datagrams.md). Now every batch that has only datagrams is put in order.

**Limit.** In a stall of under 80 ms, a batch that also has TCP or MIDI input [still runs in the order of reading](short-stall-reorders-mixed-inputs.md).

**Tests.** `BacklogOrderTest.DatagramsOfTwoSocketsKeepTheirOwnTimes`, `ShortStallTest.OrdersABatchByArrivalOnlyIfAllOfItIsDatagrams`
