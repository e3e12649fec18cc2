# The tour rig

## Problem

128 surfaces with sink pairs, 16 consoles, 1,400 cues/s and bursts of 512, each cue to two voters, on the slow network. The aim is 99.9% on time and no defective tick.
In the first simulation, the voter that is alone in its rack handled 900 to 980 datagrams per tick, of a possible 833. A third were pushes to the players of that rack. Bursts ended in exclusions and elections.

**The aim is missed.** In the simulator, runs of 10 s with 20 bursts had 100, 95.8, 99.7, 99.99 and 97.9% on time, with no blank. A burst in the last 2 ms of a tick can miss its cutoff by up to 1.5 ms.
With real processes at 48 and 64 surfaces the stream is nearly on time, but about half of the bursts are a frame late.
The simulator has no computing time and no TCP, and 32 cores cannot run 256 players at this load.

## Who feeds whom

Simulator, 8 sinks, 5 s with 10 bursts at random phases, one seed, before the [probes of the sinks](sink-pairs.md) were reduced.

| The sinks are fed by | The players by | On time, % | Worst, ms | Exclusions | Busiest follower, datagrams per tick |
| --- | --- | --- | --- | --- | --- |
| The leader | Voters | 89.8 | 197 | 8 | 902 |
| Followers | Voters | 82.5 | 194 | 8 | 892 |
| **The leader** | **Sinks** | 92.0 | 55 | 0 | 292 |
| Followers | Sinks | 70.7 | 204 | 6 | 328 |

Followers add a hop to the longest path, and gained nothing. Beyond 8 sinks the leader feeds 8, and those feed the others. With one pair the voters still feed the players, because its sinks would exceed their budget.

## Each change by itself

Simulator with bundles and the reduced probes: 3 s with 15 bursts, nearly all in the last 6 ms of a tick, where a cue has the least time. One seed, so one late burst is 4%, and smaller differences are noise.

| Rig | Without | On time, % | `Reschedule` entries |
| --- | --- | --- | --- |
| 128 surfaces, 8 sinks | Nothing | 100 | 0 |
| | Holds that answer each push at once, in place of the players' own pacing | 93.7 | 3 |
| | The wait for the rest of a batch before a push | 82.8 | 6 |
| | Feeding the mains before the backups | 99.99 | 0 |
| | Silencing the players' fetches after a missed cutoff | 99.97 | 1 |
| | The longer gap between small batches (the leader: 387 datagrams per tick against 328) | 100 | 0 |
| 256 surfaces, 16 sinks | Nothing | 95.3 | 3 |
| | Early holds only from the player on air | 74.1 | 16 |
| | The longer gap (the leader: 590 against 459) | 81.1 | 21 |
| | A forwarded sink's timeout before it fetches from the leader | 93.4 | 2 |
| | Hold requests that wait for the push and for the partner | 93.9 | 13 |

The pacing of the leader's slices and the tree of sinks were not measured by themselves.

**Wrong guesses.** I expected the leader's copies of a burst to be the limit. But bundles of 40 messages, and sending to the mains before the followers, each gained about 0.5 ms, and are not built. The later runs of 10 s suggest that both are worth having.
The loss was at the players: one that had reported at its hold deadline waited 3.5 ms before it reported the burst that arrived just afterwards.

## Surfaces per pair

The same load, before the last four changes above.

| Surfaces per pair | On time, % | Blanks | The leader and the arbiter, datagrams per tick |
| --- | --- | --- | --- |
| 16 | 97.3 | 0 | 596, 556 |
| **32** | 100 | 0 | 390, 467 |
| 43 (with both changes that are not built) | 95.7 | 0 | 345, 473 |
| 48 (144 surfaces) | 71.6; with those four changes 87.3 | 351; 0 | 380, 515 |

A further sink costs the arbiter about as much as two surfaces.

## Phases

**Simulator.** One burst that was sent 0.5 to 0.8 ms before the end of a tick, in ms after that end, until the last node had finished. The cutoff is at 13.7 ms. The limit counts hops and the sync, without time per packet.

| Phase | 128 surfaces | 256 | Limit | The time goes to |
| --- | --- | --- | --- | --- |
| Stamped | 2.5 | 2.8 | 0.5 | The wait for the frame's other requests |
| At the mains; at the backups | 6.1; 6.5 | 6.7; 9.6 | 1.5 | 12 copies in the leader's queue; at 256 another hop |
| Committed | 7.7 | 8.4 | 3.3 | Replies behind those copies |
| At a player of each surface | 8.0 | 9.1 | 2.5 | 32 pushes of 2 datagrams |
| Held | 9.9 | 10.3 | 3.5 | The holds in each sink's queue |
| Permitted at the arbiter | 11.9 | 13.1 | 4.5 | Its own holds and those of every sink |

The leader's and the arbiter's queues are busy for 47 and 56% of the time at 128 surfaces, and for 55 and 64% at 256. There, a second burst at that phase missed the cutoff by 2.2 ms.

**Real processes** on the emulated network: 20 bursts without the stream, no decoding, logs in memory, round trip 2.5 ms. p50 / p99 in ms from the send time:

| Phase | 64 surfaces | 128 surfaces | Limit |
| --- | --- | --- | --- |
| Stamped | 7.7 / 9.6 | 8.0 / 10.1 | 1.3 |
| Committed | 12.1 / 15.0 | 13.5 / 16.1 | 4.1 |
| Held by all sinks | 13.2 / 15.5 | 15.1 / 17.6 | 2.5 |
| Held by half of the surfaces | 17.0 / 18.7 | 21.9 / 23.8 | 3.8 |
| By 90% | 18.8 / 20.1 | 26.9 / 30.5 | 3.8 |
| By the last | 19.8 / 22.1 | 33.6 / 39.5 | 3.8 |
| Latched | 23.6 / 32.7 | 45.0 / 58.7 | 5.4 |
| Acknowledged | 40.6 / 49.4 | 61.8 / 72.6 | 9.1 |
| On time | 74% | 6% | |

At either size, until 90% held, a sink received, computed, sent and waited for about 12, 23, 10 and 55% of the time, the leader for 7, 20, 14 and 59%, and players waited for 95%.
The last hold spent 4.3 ms in its player at 64 surfaces, and 17.5 ms at 128. I take that for 256 players loading media on 32 cores, but did not confirm it. With the stream, runs of 128 surfaces used over 20 cores,
the emulator was 1.3 to 4 ms late at p99, at most 3% of the cues were on time, and hundreds of surface ticks were blank. They measure the host. The largest rig was only simulated.

A rig that fits, `tour --surfaces 64`, in three alternating runs of 6 s:

| | On time, % | Single cues, % | Arrays, % | Worst, ms | Exclusions |
| --- | --- | --- | --- | --- | --- |
| Before | 70, 47, 69 | 96.1, 64.4, 93.9 | 0, 0, 2 | 101, 227, 93 | 2, 8, 0 |
| After | 86, 72, 82 | 99.5, 97.7, 99.7 | 50, 3, 35 | 69, 101, 65 | 0 |

The second run before had 3.6% steal time and 5 defective ticks. No other had any.

## Failures and overload

Simulator, with the reduced probes. A silent failure within 30 ms of a burst, two seeds each, at 128 surfaces: the worst cue took 50 to 83 ms for the arbiter, the witness, another sink, the leader, a follower, a player and
each rack, with no blank. The leader and its rack are the slowest. That rack took 112 ms with an earlier version of the failure detection.

| Surfaces, sinks | Bursts of 2,000, 2 s | Blanks | Worst, ms | Exclusions |
| --- | --- | --- | --- | --- |
| 128, 8 | 40% on time | 0 | 88 | 2 |
| 256, 16 | 51% | 0 | 116 | 1 |
| 512, 32 | 0.5% | 0 | 519 | 27 |
| 512, 32, only the stream | 1.5% | 2 | 765 | 26 |

## Two networks

The copies double the cost of a message. Above 32 µs only the player on air now sends early holds, and a sink pushes only once per tick. That leaves a sole sink 5 messages per surface and tick, so the extra frame of lead starts at 52 µs, no longer at 32.
48 surfaces on the emulated network, three runs each:

| Load | Sinks | On time, % | Sink's packets per s | Runs with a defective tick |
| --- | --- | --- | --- | --- |
| 200 cues/s, before | 1 | 5.9, 6.5, 5.8 | 27,200 | 0 |
| After | 1 | 99.8, 91.7, 100 | 28,800 to 29,200 | 1, at 2.4% steal time |
| After | 4 | 99.9, 99.8, 100 | 29,600 to 30,200 | 0 |
| The same, fed by the voters | 4 | 99.6, 99.7, 99.8 | 25,600 to 25,900 | 0 |
| `network_loss` | 4 | 80, 83, 83 | 24,800 to 25,300 | 1, with 7 exclusions and 60 blanks |
| The same, fed by the voters | 4 | 66, 75, 75 | 20,900 | 0 |

The rows with 4 sinks have the reduced probes. Without those and with two pushes per tick, `network_loss` blanked 850 to 1,840 surface ticks in every run.

## What stands in the way

- **Computing and TCP in a burst.** Real voters stamp 8 ms after the send time, against 3 in the simulator, and a sink computes for about 6 ms. Each node decodes a cue several times; no function has more than 7% of a profile.
  A cue for all surfaces also lists them by name, so a burst is about 400 KB of JSON, twice.
- **The arbiter at 256 surfaces.** It gets about 140 messages of other sinks per tick, beside those of its own 32 surfaces. An arbiter without surfaces, or one hold per pair, would remove that.
- **The leader at 512.** It gets 400 reports per tick. It takes its own queue for a lost link and relays its requests through the voters, which multiplies them. With one relay it is still saturated: 18% on time, and no blank in 1 s.
- **The tour rig on two networks.** At 40 µs per message a host handles 416 per tick, and the arbiter needs about 450. The simulation collapses, with blanks. It needs hosts of about 10 µs per packet.
- **Congestion is judged by a sink's surfaces alone,** so a saturated arbiter or leader adds no frame of lead, and sheds no load.
