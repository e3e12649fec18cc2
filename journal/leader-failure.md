# Replacing a silent leader

**Problem.** A cue must be on screen within 90 ms of its send time on the slow network, and 70 ms on a LAN, whatever happens to the
leader. A frame's cutoff is 19.7 ms before it, and the phase of the tick adds up to 16.7 ms. That leaves 54 and 34 ms for the release.
A leader that could send but not receive kept its followers for 150 ms.

**Method.** `SilentLeaderTest`: 5 voters, 8 surfaces, a stream of 200 cues/s, and a burst of 200 from 12 ms before the fault to 4 ms
after it. Every cue plays on every surface and goes to two voters. Each cell has 200 faults: 50 phases of the tick, and 4 seeds.
It gives the mean and the maximum of each trial's worst cue, in ms. Simulated code takes no time.

| Slow network | Power loss | Stall | Only sends | Only receives |
| --- | --- | --- | --- | --- |
| Before | 70.5 / 81 | 70.0 / 81 | 221.7 / 233 | 70.3 / 81 |
| **Now** | **65.0 / 79** | **63.9 / 74** | **65.4 / 79** | **63.6 / 72** |
| Now, but heartbeats continue without a majority | 65.0 / 79 | 63.9 / 74 | 228.4 / 241 | 63.5 / 75 |
| Now, but a fixed timeout of 20 ms | 68.3 / 82 | 68.3 / 84 | 71.1 / 84 | 68.6 / 78 |
| Now, but forwarding waits for the sink's report | 66.8 / 80 | 65.3 / 76 | 67.5 / 80 | 65.4 / 76 |

| LAN | Power loss | Stall | Only sends | Only receives |
| --- | --- | --- | --- | --- |
| Before | 59.5 / 72 | 59.5 / 73 | 211.8 / 223 | 60.0 / 70 |
| **Now** | **55.8 / 67** | **54.1 / 65** | **57.1 / 69** | **54.4 / 67** |
| Now, but heartbeats continue without a majority | 55.9 / 67 | 54.1 / 65 | 219.9 / 231 | 54.1 / 66 |
| Now, but a fixed timeout of 20 ms | 59.0 / 70 | 59.4 / 72 | 61.0 / 75 | 58.0 / 69 |
| Now, but forwarding waits for the sink's report | 56.3 / 69 | 54.5 / 66 | 57.4 / 70 | 55.0 / 66 |

**Wrong guess.** The serial chain after the election looked like the main cost. It is about 12 ms on the slow network, and three of the
four faults met 90 ms before any change, once consoles used two voters.

## Real processes

8 surfaces on the emulated networks, on a busy machine with 1.5 to 4.6% steal time and 37 to 402 ms of host stalls per run. Each cell is the
worst cue of one run with only 4 faults, in ms, before and now. Every cue was acknowledged, and no election was spurious.

| | Silent kill | Stall | Only sends | Only receives |
| --- | --- | --- | --- | --- |
| Slow network | 81, 94 | 84, 73 | 226, 99 | 84, 88 |
| LAN | 72, 75 | 64, 73 | 217, 71 | 69, 69 |

So the targets are missed there, and three faults are no better. The likely cause is that the stalls raise the timeout above the
former 20 ms; it was not recorded. These runs had a ceiling of 30 ms, which is now 20 ms (below). A quiet machine must show the gain.

## Decisions

**Silence counts from the first unanswered request,** not from the last reply. So a leader's own stall does not silence it. The limit
is the majority's measured round trip, and at least 2 ms, which lets one heartbeat pass. The tables above used 4 ms, which is 1.3 ms slower on
the LAN and once reached 70.2 ms. With 6 ms, a second heartbeat passes: 71 ms on the LAN and 86 on the slow network. A request leaves at the end
of its step, so the silence starts there. At first it started with the step, and the step after a long one sent no heartbeat. A pre-vote counts as an answer, or two voters that had lost each other would wait 150 ms.
Sending a `Handover` instead would be faster, but it skips the pre-vote, so a leader in a minority could raise the term.

**The timeout follows the peak gap,** because a stall is an outlier that a mean and a deviation do not predict. The floor of 15 ms
tolerates one lost heartbeat. The ceiling is 20 ms, the only one that meets both targets for a power loss on a noisy host. A stall alone
misses 90 ms on the slow network at every ceiling. On a quiet host, a first stall of 10 to 15 ms can now cause an election that the fixed 20 ms
of 0.2.0 did not. In each of 100 trials the leader
stalls for 1 to 30 ms, either before its power loss or in the burst:

| Ceiling | Power loss, slow network | Power loss, LAN | Stall only, slow network | Stall only, LAN | Elections by stalls only, of 200 |
| --- | --- | --- | --- | --- | --- |
| **20 ms** | **67.9 / 78** | **58.2 / 69** | **56.6 / 95** | **52.8 / 66** | **70** |
| 25 ms | 72.6 / 83 | 63.3 / 75 | 58.6 / 110 | 53.7 / 69 | 54 |
| 30 ms | 77.8 / 90 | 67.9 / 81 | 57.2 / 106 | 52.0 / 68 | 9 |

A higher ceiling prevents elections, but a needless election delays a cue no more than waiting for the leader does.

**Candidates yield.** Measured timeouts differ between voters, which undoes the ranks. With stalls of up to 6 ms on the first in rank,
200 faults caused 202 elections and 94 ms without yielding, and 200 and 75 ms with it. Without such stalls it gains nothing.

**Timers from round trips.** The sink's messages to and from the leader, per surface and tick, at 48 surfaces on the slow network:

| | 33 cues/s | Bursts as arrays | 200 cues/s, with an overloaded sink |
| --- | --- | --- | --- |
| Before | 0.13 | 0.17 | 0.55 |
| Now | 0.06 | 0.06 | 0.10 |

That includes an idle exchange every 20 ms. A batch costs one request, and up to three reports: the answer, the release and the
result. Two messages in all would need a sink that delays its answer until the result.

It has a cost. With 30% loss on all the leader's links, the worst cue of a trial rose from 80 to 87 ms on the slow network
(maximum 153 and 181, 300 trials). The old timers repeated messages in flight, which acted as redundancy. No single timer explains
it: restoring the rewind, the gateway's timer, the sink's timer or the query for a result gave 84 to 86 ms. Nor does the leader's silence without a
majority: 85.2 ms without it and 85.4 with it, in 200 other trials. On the LAN the mean is unchanged.

**Two voters per console** needed no protocol change. Each voter's copies name their predecessors, and the leader passes a duplicate
only once the log has it. So the order holds if both voters get every request. A console that changes its pair, or one of whose voters
refuses a request without the log, can still be reordered. That needs a sequence number from the console itself, which the leader's
`ReorderBuffer` would use instead of the voter's, and a rule for a number that never arrives.

## Not built

**A handover after the leader's own stall** ([patch](experiments/stall-handover.patch)). For a leader that stalls 15 ms of every 20:

| Handover | Slow network | LAN | Elections in 200 trials, slow network |
| --- | --- | --- | --- |
| None | 79.8 / 112 | 52.7 / 85 | 0 |
| After one stall of 8 ms | 61.5 / 93 | 54.3 / 65 | 200 |
| After two within 100 ms | 73.1 / 103 | 54.5 / 85 | 200 |

Only the first variant helps much, and it still misses 90 ms. The core cannot tell a stall from its own long step, so each large array
would cause an election, as would each stall of a host that all voters share. The event loop could tell them apart by the thread's CPU
time. Until then such a leader misses the target.

**A round that opens with the election** would save one round trip: 2.5 ms on the slow network, and 0.2 ms on a LAN, where the margin
is smallest. The obvious form is unsafe. Two candidates can share a term, so the winner could take a delayed report for the other's
round as a promise, although the sink has restarted since and released more for the old leader. Each candidate would need a round number
of its own, sent after its vote is synced, and the model would need to cover it.

## Simulator

Of 5,000 new seeds from 7,300,001, one failed: 7,302,755, with a single voter. Two restarts of the rig skipped the show clock by 2.8 and
1.3 s with no timecode anchor between them. A timecode cue ran once, 4.1 s early, which is more than the documented 3 s. No election
timer takes part. It is open, and has no scenario test.
