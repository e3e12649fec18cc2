# The sink closed ticks late while voters fetched its log

Found by `test_nodes_catch_up_with_any_disk`, which had a tick 19 to 27 ms late in about 1 run of 9.

**Cause.** Each voter had its own burst of three batches. Once a step outlasted the 3 ms fetch timeout, repeated fetches kept
every step at 15 batches. Locks, disk reads and a timeline rebuild were guesses that profiles did not support. Plain reruns
never showed the late tick; it took a competing thread that used about two thirds of the sink's core.

| 8 erasures of 5 voters, 40,000 cues, -O1, slowed sink | Longest step | Longest wait | Latest tick | Late ticks |
| --- | --- | --- | --- | --- |
| Before | 45.6 ms | 18.8 ms | 40.9 ms | 728 |
| One rate for all voters | 16.7 ms | 23.8 ms | 12.1 ms | 0 |

**Fix.** All voters share one rate. They also get only one batch per step, which was added after that measurement.
**Cost.** Recovering voters together get at most about 14 MB/s. **Test.** `VoterFetchRateTest`.
