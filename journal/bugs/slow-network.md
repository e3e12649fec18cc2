# A stream of cues blanks surfaces on separate machines (open)

**Symptom.** With one virtual machine per node and no fault, 200 cues per second on 48 surfaces are mostly late, and surfaces go blank.

**Cause.** Each packet costs its host about 20 µs. The sink repeats messages that are still in flight, and the players' records
queue behind them.

**Why the simulator missed it.** Its packets were free. With a queue per host it gives the figures of real processes:

| 48 surfaces | On time, simulated | On an emulated network | The sink's datagrams per surface and tick, simulated |
| --- | --- | --- | --- |
| Bursts of 200, as arrays | 86% | 81 to 88% | 7.6 |
| 200 cues/s | 24% | 25 to 30% | 16.9 (emulated: 17) |
| 1,400 cues/s | 11% | | 17.3 |

**Tests.** `KnownBugSlowNetworkTest`.
