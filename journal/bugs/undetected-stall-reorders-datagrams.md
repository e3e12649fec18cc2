# In a stall of under 80 ms, two UDP ports ran socket by socket

**Found by** an independent model tester of the clients, in 11 of 12 runs. The fixes for [commands](two-udp-ports-reordered.md) and
[faders](stalled-fader-inputs-reordered.md) had missed this case.

**Symptom.** In a stall of 60 ms, a voter got an OSC fader value, an MSC GO and an OSC Stop. The Stop ran first. With three fader values, the layer stayed black.

**Cause.** The voter sorted only after a stall that it had detected, which takes 80 ms.

**Fix.** It also sorts any batch that has only datagrams, whose times are exact. None of 12 runs then failed.

**Limit.** A batch that also has TCP or MIDI input [is not sorted](short-stall-reorders-mixed-inputs.md). Nor is the input beyond the first 32 datagrams of a port.

**Cost.** A check of the order of each such batch. Its time was not measured.

**Test.** `ShortStallTest.OrdersABatchByArrivalOnlyIfAllOfItIsDatagrams`.
