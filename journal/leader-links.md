# When the leader's links fail

**Problem.** Every cue must be on screen within 90 ms while any one link or rack fails. [Three faults](bugs/late-cues-without-a-leader-link.md) missed that,
because none silences the leader for a majority. `SingleFailureTest` injects each for 200 ms, under a stream, a burst and faders.

The worst cue in ms, on a LAN and on the slow network. Each change applies to its own rows only.

| Fault | Before; 3 surfaces, 8 seeds | Change | After; 16 seeds | After; 48 surfaces, 50 phases, 2 seeds |
| --- | --- | --- | --- | --- |
| The link between the leader and a follower | 250, 253 | Relay | 51, 57 | 61, 87 |
| The leader's rack flaps | 238, 319 | Resignation | 61, 72 | 61, 78 |
| The leader's rack loses 20% | 83, 113 | Resignation | 54, 62 | 54, 67 |

No run after the changes had a blank tick, an unacknowledged cue or a needless exclusion.

## The relay

| Option | Result |
| --- | --- |
| Relay only the forwarded requests | Not built. The cue would run, but its voter would not see the outcome: it would answer `unconfirmed`, mute after a panic, and stop its faders. |
| Relay everything to a follower that does not answer | Not built. A follower that is busy with a large array would get it twice. |
| **Relay a heartbeat first, and the entries once only the relay works** | A busy or dead follower costs one small message per 3 ms. |

The direct copy is always sent, so its arrival ends the relaying. A follower forwards its waiting requests again when the relay starts.
The relay is limited to sink pairs, because one sink does not promise 90 ms.

**Mistake.** At first only a missing direct *reply* showed that the link was down. If just the leader's direction fails, the follower answers each relayed heartbeat
directly, so the leader never relayed an entry, and 25 of 100 cues were unacknowledged. A relayed message now says whether its sender hears the receiver.

## The resignation

The first idea was to send everything twice. It was not built: every route from the leader crosses the same uplink, and copies do nothing for an outage of 8 ms. A
release takes four consecutive hops and a new round takes more, so the leader must leave the rack.

- **Loss, not silence.** Overload silences followers too, but they answer everything in the end. A request counts as lost only if a later one
  was answered over 2 ms ago.
- **Three losses in 30 ms, to two racks.** Losses to one rack may be that rack's fault. Each 8 losses of the previous 2 s, rounded up,
  raise the threshold by one.
- **No chosen successor.** Lost replies hide who has the longest log. So the leader repeats its resignation to all, every millisecond, and the voters of other racks start their
  pre-votes at once. The usual yielding separates them. That costs a round trip more than a `Handover`.
- **No cycle.** A successor that loses packets within 2 s stays, for as long as that continues: 8 s of 2% loss between all voters cause at most one election.
  Leader placement skips a follower with a loss in the last 500 ms, or it would return to the lossy rack every 5 s.

## Review: needless elections

The first threshold was a fixed 3, and a follower's probe also proved a loss. Resignations, and all elections, in four simulated runs with 4 surfaces on the slow network:

| Noise | Without either change | First version | Now |
| --- | --- | --- | --- |
| 1% loss everywhere; 20 cues/s for 30 s | 0, 0 | 26, 39 | 2, 4 |
| 1% loss everywhere; 200 cues/s for 10 s | 0, 0 | 4, 4 | 4, 4 |
| Each voter stalls 20 times a second for 1 to 64 ms; 10 s | 0, 18 | 0, 22 | 0, 19 |
| 200 times a second | 0, 77 | 0, 68 | 0, 72 |
| 20 times, and 30% of the stalls hold only the host's outgoing packets | 0, 14 | 12, 23 | 0, 20 |
| 20 times, and 1% loss | 0, 14 | 9, 16 | 8, 18 |

- Steady loss paused for over 2 s often enough that the successor resigned too, and placement moved the leader back. The threshold now follows the recent losses.
- A probe cannot tell a held packet from a lost one, and packets that are released together may be reordered. `SingleFailureTest` passes without the probes.
- A dead follower cost 599 relayed heartbeats a second, and stalls logged `follower_relayed` 4 to 15 times a second.
- A relayed message is not bound to its receiver's incarnation. No use of that was found: it is a delayed Raft message, and the receiver checks the sender's host generation.

**Limits.** The start of steady loss, or a new leader under it, can still cause one resignation. One outage of a few milliseconds can cause an election, which defers some cues by a frame. So can two failed links. If a second rack
starts to flap within 2 s, its leader stays. None of this was measured with real processes.
