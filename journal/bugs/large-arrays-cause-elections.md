# A large array of cues caused elections (partly open)

**Found by** a stress test. An independent model tester of the core measured 12 elections for three arrays of 2,000 cues
with 48 actions each, on 32 cores.

**Cause.** One step stamped 2,000 requests whatever their size. With that bounded, a missed cutoff still started a loop:
the leader stamped another batch every 20 ms, and each `Reschedule` decoded every undecided cue. Timers showed up to 39 ms
for that step, against an election timeout of 20 ms.

**Fix.** A batch ends at 128 KiB. The leader waits up to 250 ms, not 20 ms, for the release of a full batch before it has
more than two unreleased. The ledger does not decode released plain cues for a `Reschedule`, which then took at most 7 ms.

| Elections during three arrays; 4 surfaces, 5 voters, 8 busy cores, `-O1` | 2,000 cues | 4,000 cues |
| --- | --- | --- |
| Before | 16 | 34 |
| Bounded batches | at most 1 | 22 and 26 |
| And the longer wait | not run | at most 1, and 0 |

The counts include any election at the start of the cluster.

**Wrong guess.** Unbounded forwarding was suspected. It took at most 9 ms and is unchanged.

**Cost.** While a release is blocked, a request behind large cues waits 250 ms for every two batches. A panic mutes meanwhile.

**At 48 surfaces.** The remaining elections were blamed on players that shared 8 cores. That guess was wrong: 32 cores had them too, and
ticks up to 40 ms late. A profile showed voters and the sink busy for 20 to 28 ms without a pause, spread over decoding, projecting and rescheduling.

| Three arrays of 4,000 cues; 48 surfaces, default priorities, a virtual machine with 32 cores | Elections | Runs with a blank or late tick |
| --- | --- | --- |
| Batches of 128 KiB | 3 to 6 in each of 4 runs | 3 of 4 |
| 32 KiB | 0 in 4 runs | 0 of 4 |
| 2,500 actions, or 128 KiB; later, with up to 0.8 s of host stalls per run | 0 in 6 runs; 1 or 2 in 4 | 0 of the 6; the 4 were not checked |

32 KiB also quartered the batches of small cues, and one of two runs at 20,000 cues/s then acknowledged only 56%. So the limit counts actions.

**Open.** The last row's elections may come from the load or from the stalls; they were not told apart.

**Tests.** `BlockedCueTest.LargeCuesDoNotAccumulateBeforeTheirRelease` bounds the batch. `test_large_arrays.py` runs with `--full`. It checks
every promise, and an election is its expected failure.
