# The recovery of the sink

A restarted sink must present within 250 ms. At 48 surfaces it needed 421 to 523 ms without its marker, and
three tests failed once each. The random seeds had found none of this: their rigs are small, and their code takes no time.

## Time to the first frame

The guess was the backoff of `Reschedule`, because cues were deferred by up to 43 frames. That was an effect. A
trace of the sink's fetches showed the cause. Every player announces its release, announcers take turns, and
the sink cannot use a player's entries above its own release. So the leader's turn came after 96 useless fetches.

[The measurement](experiments/sink-restart-times.patch) restarts the sink five times per case, under load, on 22 to 24 cores.
These are the ranges without a marker and with an intact disk, in ms:

| Design | Short log | 45,000 cues |
| --- | --- | --- |
| Before (another test) | 421 to 523 | Not measured |
| Players leave the queue once the sink has its release | 174 to 210 | 267 to 309 |
| **Also, the 100 ms of collecting clock replies end when every node has answered** | 85 to 111 | 190 to 233 |

Putting voters at the front of the queue was rejected: a leader that can send but not receive would then hide the players.
Ending the collection once the *voters* have answered was rejected too, because a player may know a later era.

## Wrong results

| Symptom | Cause | Fix |
| --- | --- | --- |
| The show clock stepped by 51 ms | A stall can use up the collection time, and leave one sample whose probe was late. This is inferred; a scenario with delayed probes has the same symptom. | Wait for four more probes, and up to 1 s for a round trip below a tick. |
| `unconfirmed` for surfaces that had shown the cue | The end of a backfill rebuilds the timeline, which asked for every undecided cue's confirmation again, after its frame. Also inferred, and reproduced in a scenario. | Cues after the backfilled range keep their confirmations. |
| A power loss undid an acknowledged restore | The reply preceded the sync. | The reply waits for the sync, at most 100 ms. |
| A voter that had missed a restore muted the next sink | An inherited mute had no date. | Voters pass on restores too, and the latest observation wins. |

Dating the mute took four more steps, each after a review or a check from outside:

| Case | Change |
| --- | --- |
| A voter that is cut off with a replaced sink has the latest observation of all. | The host generation ranks before the time. |
| Every voter has missed a restore. | The disk's state has a date too. |
| A command precedes the start of the sink's clock. | It counts as the latest. |
| A sink without a clock sends no status, so the voter forgot what it had acknowledged. | The reply has the state. |

Three rules remain by design. A voter's restore never overrides a mute on the disk, and a sink that finds no running clock starts
muted: ending a mute wrongly is the worse error. The state is lost if the sink loses its marker and disk while every voter that knew
it fails. Voters could store it, but the mute must work without a quorum, so that would only narrow the case.

One check also reported `unconfirmed` replies in 13 of 80 kills of the sink in a burst. Those cues were released, and their
frame fell in the gap. They are in effect when the picture returns, but nothing showed them on their frame, so the status
stays. Its message blamed only the players, and now names the sink too.

## Faults of the tests

A sink that is cut off can release a committed cue without the voters' knowledge. If an operator replaces it,
the new sink defers or refuses that cue. No protocol can reach both sinks, so the test now permits exactly
that: a prefix of the cues that were undecided at the cut.

The full-disk test failed in 2 of 190 runs. The first diagnosis, a log too short to seal a segment, was wrong: it
came from the directory *under* the test's unmounted tmpfs. In fact a kill had torn a 15 MB record, a shorter one
sealed the segment, and the test's parser read on into the remains.

## A clean stop after a full disk

In 1 of 8 runs of the system tests, two restarted players never caught up from a restarted sink while all
voters were down. The sink had resumed from a player's projection, so its disk lacked released cues although it
had been stopped with SIGTERM, with free space. Its log had no retry, so the write must have failed in the
last second, just before the disk was freed. The flush at a clean stop ran for 0.5 s without advancing the
node's time, so the retry, due after 1 s, never came. The flush now advances the time and lasts up to 1.5 s.
It also ended early while spilled entries were loading, which was found by reading.
