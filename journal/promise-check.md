# The independent promise check

Commit 165750c6, checked with a recorder and a checker that were written from the manual, by an author of none of the product's code. They are not in the repository.

**Result:** no wrong answer in 8 runs with 689 faults and 497,042 requests. The limit of 2 blank ticks is **not established**: the host had
2 to 8% steal time, ticks were blank without any fault, and one run had three takeovers after 3 or 4 blank ticks.

## Method

Each rig had 12 surfaces, 5 voters, 3 racks, and 4 or 6 sinks, as real processes on 4 to 8 cores of one host.

**Clients** sent 300 to 700 requests a second, each to two voters and then as retries: single cues, arrays, bursts of 200, scheduled cues, cancels, GO and panic. Others
sent OSC starts, three faders, mute and restore, and cues to cut-off voters only. At the end, every request that had a final or an unknown result was sent again.

**Faults,** 67 per schedule, of 0.4 to 1.5 s each:

- A kill, a pause, a silent partition, and the loss of all input or all output, for a player on air, a follower, the leader, the arbiter, its partner and both sinks of another pair, which has the witness.
- A reboot, a pause and a partition of each rack. One-way loss and empty disks for the leader's rack.
- Old and empty disks, with and without the marker, for the leader and the arbiter, and without it for other voters and sinks. The frame logs were kept as evidence.
- The loss of the leader with a follower or with the arbiter, of all voters, of a pair and of all sinks. A restart of everything, with and without the markers.

*Overlapping* runs add a second fault of a voter or sink within 200 ms, and mostly do not wait for the recovery.

**The checker** reads `export cues`, `export frames` and `export ticks`. It has its own implementation of [playback](../docs/reference/playback.md) and of the
[display rule](../docs/operating/verification.md#sink-pairs), and recomputes every content hash from the media files. It exports each voter's log separately to count the copies.
It detected each of 16 corruptions of a record, among them a lost, repeated or moved cue, conflicting replies, a split or rewound tick, and a lost mute.

## Runs

| Network | Sinks | Faults | Requests | Acknowledged and shown | Acknowledged, on a blank tick | Ticks | Blank | Steal time, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Loopback | 4 | 67 | 48,479 | 46,860 | 157 | 8,869 | 239 | 4.5 |
| Loopback, overlapping | 4 | 115 | 37,429 | 35,111 | 274 | 6,678 | 258 | 2.3 |
| Slow | 6 | 67 | 50,490 | 47,733 | 770 | 10,343 | 644 | 4.8 |
| The same again | 6 | 67 | 48,423 | 45,819 | 613 | 9,857 | 432 | 8.0 |
| Slow, overlapping | 6 | 118 | 36,559 | 31,554 | 569 | 7,327 | 612 | 2.7 |
| Slow, `PACKET_US=40` | 4 | 67 | 108,100 | 102,190 | 1,139 | 10,470 | 460 | 4.8 |
| The same again | 4 | 67 | 108,944 | 103,491 | 379 | 10,142 | 299 | 7.8 |
| `PACKET_US=40`, overlapping | 4 | 121 | 58,618 | 53,138 | 235 | 7,582 | 605 | 2.7 |

Two runs were repeated in the hope of less steal time, and got more. Every run includes faults that must blank surfaces, such as the loss of a pair. No node crashed, and the rig always became redundant again.

## Verdicts

They are the same on all three networks, except where stated.

| Promise | Verdict | Evidence |
| --- | --- | --- |
| P1: stored, never lost, on its frame | Held, within the [limits of agreement](../docs/reference/promises.md#limits-of-agreement) | 465,896 acknowledged requests were on a majority and shown on their frames. Another 4,136 had a blank surface on that frame, and were in effect afterwards. No cancelled cue ran. |
| P2: one frame and sequence per tick | Held | 835,916 displayed records, and every current output of every sink, equal the recomputed ones. |
| P3: one epoch, no rewind or skip | Held | Each sink's own log, and the ticks against the host's clock |
| P3: at most 2 blank ticks | Held for the 5 player faults of four runs. **Exceeded** in the first slow run. | See below. |
| P4: refused, or a later and reported frame | Held | Every frame was within `max_delay_frames`, and no refused request ran. |
| P5: a minority accepts nothing | Held | None of 2,543 requests to cut-off voters was acknowledged during the cut. |
| P6: at most once, with one final answer | Held | 481,727 requests had several final replies, all equal. GOs fired consecutive cues. |
| An acknowledged mute holds, and a restart mutes | Held | 550 mutes. 108 unmuted records came from sinks that the answer named in `unconfirmed_sinks`, as documented. |
| Faders keep their order and their last value | Held | 9,424 accepted values. The 646 that were not soon replaced are all in the log. |

**The slow takeovers.** While one player was partitioned, all 12 surfaces went blank on one tick, and three changed their player after 3 or 4 blank ticks. None of those was the partitioned player's surface, and
the sinks closed their ticks up to 6 ms late. That suggests a stall of the [shared host](bugs/shared-host-blanks-surfaces.md), but stalls were not measured. A rehearsal of 855a728a at `PACKET_US=40`, with 0.9% steal time,
had one blank tick in its 67 faults, apart from those that stop a whole pair.

**`cuelock verify`,** given the same client history, found no violation, and reported `INTERRUPTED` for each run. It names exactly the same acknowledged client requests as missed or unverified, apart from
those behind the mute of a restart. It does not count the three takeovers as slow, and gives 2 blank ticks as the maximum. The copy from `collect` has the same cues as the stopped rig.

## Findings of the rehearsals

13 rehearsals of c85eccd7 and 855a728a reached two limits. Both need the loss of every process, and neither occurred in the runs above.

- After a power loss, 12 cues in two incidents kept frames that the sinks had shown without them, for 5 ticks each. None was acknowledged, and all surfaces agreed. The promises permit this, and `verify` only warns.
- Six fader values were lost that had been accepted just before every voter was killed. The HTTP reference says that they are only in memory then. The known issues now list it.

The checker was corrected once after the runs began: it had ignored the mute of a sink in doubt, which the display rule counts. All runs were checked again.

## Not covered

- 48 surfaces, separate machines, two networks, a single sink, and random packet loss.
- Whether the leader paced at `PACKET_US=40`, which no output shows. 38 to 50% of the requests were deferred there.
- Real power losses: a reboot here is a kill that removes the marker, so unsynced writes survive. Slow, full or damaged disks, and clock faults.
- Timecode, MSC, DMX, console groups, chains, crossfades, media changes, service changes, changes of performance, `replace` and `recover --force`.
- The catch-up of a standby after two hours, the verification of 40 GB, and all latency targets.
