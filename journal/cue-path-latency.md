# Taking the cue path towards its roofline

The [roofline](../docs/results/comparison.md#roofline) on 8 AMD EPYC cores is 2.9 ms. A single cue took 7.6 ms and
an array of 200 took 15.9. Sampling profilers doubled the latency in this virtual machine, so I traced
every message and every step of the event loop instead.

All figures: 48 surfaces on those 8 cores, acknowledgement p50 / p99 in ms, the median of three
alternating runs of 300 cues or 16 bursts. One binary varies by about 1 ms, and by 2 ms in bursts.

| Version | Single cue | Array of 200 | 200 requests |
| --- | --- | --- | --- |
| Before | 7.6 / 14.5 | 15.9 / 22.5 | 22.2 / 29.0 |
| Direct codec, [projected feed](projected-feed.md), rendering in turn | 6.5 / 9.6 | 12.1 / 16.2 | |
| Encoded requests, a smaller ledger, the [HTTP path](http-input-path.md), and the table below | 4.7 / 8.1 | 9.7 / 12.2 | 12.6 / 16.5 |

The codec, the projection and the encoded requests replaced data structures, so they have no switch and no
figure of their own. The trace shows their stages: a player reads a burst in 42 µs instead of 124, the
leader receives one in 65 µs instead of 250, and applying an `Outcome` fell from 550 µs to under 200.

## Each change alone

The last version with one change turned off ([switches](experiments/cue-path-switches.patch)).

| Without | Single cue | Array of 200 | Why it helps |
| --- | --- | --- | --- |
| Nothing | 4.7 / 8.1 | 9.7 / 12.2 | |
| Deferred messages sent later, while idle | 5.7 / 10.6 | 9.6 / 11.5 | 90 sends kept the sink from reading confirmations for 1.2 ms. |
| Rendering in turn | 4.5 / 10.4 | 8.9 / 12.9 | A tick no longer takes every core for 4 ms. It trades p50 for p99. |
| Voters share the release's wake-ups | 4.9 / 8.1 | 9.2 / 12.4 | Waking a process costs its sender 30 µs. On 32 cores one run gained 1 ms per array. |
| A core for the disks | 4.7 / 8.5 | 10.3 / 12.7 | Players delayed the sync's kernel worker by up to 3 ms. |
| Entries sent on before they are applied | 4.7 / 7.9 | 9.5 / 13.2 | No measurable gain here. It takes 0.2 ms of work off the path, and 1 ms at 1,000 cues. |

Waiting up to 1 ms for the rest of a burst that arrives through several voters took 200 requests from
16.7 / 19.6 to 12.6 / 16.5. Without it the first few made a batch of their own, with its own sync and
wake-ups.

## A dead leader

A follower whose heartbeat is overdue probes the leader's port, and an ICMP error ends its wait. With the
faster path, the gap in acknowledgements fell from 33 ms on 8 cores to 20.5 ms on 32. The probes leave from
a socket of their own, because a queued error also fails the next send. Anyone can forge the error, so it
only shortens the timeout from 20 ms to 6, and never deposes a leader whose heartbeats arrive.

## What did not work

- **Spinning.** Idle-priority threads that kept every core awake gained 0.4 ms. Spinning for 120 µs after
  each step of the voters and the sink gained 0.1 to 0.4 ms on 32 cores. Both are within the variation, and the
  second cost the sink 12% of a core.
- **A lower priority for rendering**, so that holds pass it: no gain on 8 or 32 cores.
- **Acknowledging before the `Outcome` commits** would save about 1.1 ms. It was not built: after a power
  loss of the venue, an acknowledged cue could be rescheduled.
- **Eight runs of one binary.** A build had failed unnoticed, and I nearly read p50s of 5.3 to 7.4 ms as the
  effect of my switches. That is why the tables above use alternating runs on an idle machine.

## What is left

The roofline has no decode load, and on 8 cores rendering takes a third of the time of all cores. The rest
is cold caches: the leader needs about 3 µs per cue to stamp, log and encode it. etcd's path has one sync
and one one-way fan-out where ours has two of each, which bounds the ratio between them.
