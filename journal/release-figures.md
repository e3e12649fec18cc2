# The figures of one commit

**Problem.** The performance page cited six commits, so no two rows could be compared, and a regression could hide behind an old row. Several of them
were from rigs with one sink, although pairs had become the default.

**Decision.** `scripts/figures` and `scripts/compare` measure everything that the manual publishes in under half an hour, so that it can be repeated for each release.
What does not fit, such as a whole night or 40 GB of media, is only [in the journal](earlier-figures.md), with its commit. A cell lists every run, because a median
hides the run in which the host stalled. The rows take turns, so such a period spoils one run of several rows and not all runs of one.

## A rehearsal

Commit 69e11804 with the scripts, before the leader's pacing and the bounds on a sink's packets. 48 surfaces and two pairs, on 32 cores with under 1% steal time. Ranges cover three runs.

| Slow network | On time, % | Worst, ms | Acknowledgement p50, ms | Blanks |
| --- | --- | --- | --- | --- |
| Bursts of 200 as six arrays | 99.75 to 100 | 52 | 31 to 32 | 0 |
| As separate requests | 97.1 to 98.8 | 53 | 34 to 35 | 0 |
| 200 cues/s | 99.94 to 100 | 53 | 25 to 26 | 0 |
| 1,400 cues/s | 99.98 to 100 | 52 | 34 to 35 | 0 |
| 14,000 cues/s | 98.85 to 99.95 | 84 | 39 to 40 | 0 |
| 1,400 cues/s at 40 µs per packet | 3 to 15 | 835 | 68 to 212 | 1,540 to 2,540 |

The last row was a regression that the mixed page had hidden: with one sink, that load had been deferred without a blank. With pairs, each 3 s run had 22 to 26 needless exclusions and 815 to 2,009
unacknowledged cues. The same rehearsal showed that pairs had nearly doubled the acknowledgement of a single cue on loopback, from 3.2 to 5.7 ms.

## Steal time

The machine is virtual, and its host is not always quiet. With the pacing, the load at 40 µs per packet was 87% on time without a blank at 0.2% steal time. Three minutes earlier, at 17%, it was
7% on time, with 572 blanks and 783 unacknowledged cues. At about 4%, 1,400 cues/s at 20 µs fell from 99.6 to 80%. Before that, when the cores waited for the host
40% of the time, no run finished. So every published row has its steal time.

In the published run, the host became noisy for the last five minutes, and there was no time to repeat them. So the gap on loopback, the phases of a stream and the verification of media have no quiet
figure at that commit. In the rehearsal, a cue of a stream was latched after 11.9 ms, on all players after 26.7 and acknowledged after 26.0 (p50; limits 5.5, 6.7 and 9.1).

## What the pacing gained and cost

Against the rehearsal, the published run has no collapse at 40 µs per packet. But 1,400 cues/s at 20 µs fell from at least 99.98 to between 99.46 and 99.83% on time, 14,000 cues/s from at least 98.85 to as little as 89%,
and a burst of six arrays was latched after 17.8 instead of 15.4 ms. These are two machines of one kind, not alternating runs.
