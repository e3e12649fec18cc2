# What stands in the way of the targets

Each row names a missed target and the measurement that shows why. The figures are in [performance](../docs/results/performance.md) and [separate machines](../docs/results/separate-machines.md).

## The machines

| Target | Obstacle |
| --- | --- |
| On separate machines: 99% on time, 90 ms, no defective tick | The last cue of a frame has 13.7 ms until its cutoff, for six hops. On the best set of machines, stamp to proposal alone took 6.9 ms at the median, 11.5 at p90 and 20.8 at p97, so about one batch in ten misses [whatever the pacing](paced-releases.md#options). The best runs had 94 to 97% on time, within 90 ms and without a defect. On the worst set, single voters and sinks lost 20 to 67% of their CPU time. |
| 128 surfaces there | A sink handles 16,000 to 19,000 packets a second, and these hosts saturate at about 23,000. Stamp to proposal takes 24 ms at the median, so nearly every cue is deferred. The simulator has 99.6% on time at 20 µs per packet, and 18% at 42. |
| 128 surfaces on the emulator; 256 and 512 | 256 players, 13 other nodes and the emulator share 32 cores, and 1% of the packets are over 5 ms late. Larger rigs were [only simulated](tour-rig.md#failures-and-overload). |

## The design

| Target | Obstacle |
| --- | --- |
| 99.9% of bursts on the slow network | A burst is proposed 16.3 ms after it is sent at the median, and 19.9 at most. Those sent in the last few ms of a tick have less. Stamping takes 5.1 ms against a limit of 1.2, and the way to a player 6.2. With pairs, the holds take one more hop to the arbiter. |
| Release and acknowledgement within twice the limit; half of etcd's p99 | To bound its packets, a sink announces a release once per tick, shortly before the render start. That adds up to a tick, and the audience does not see it. |
| Loopback no worse | A pair adds the hops to the arbiter and the witness: 5.4 ms against 3.2 with one sink, and 2.9 before. |
| Tests in 12 minutes | The system tests need the machine alone for 7 minutes, and the other stages take 5 to 8 before them. |
| 100,000 seeds on one commit | A seed costs 0.8 s, so they need 22 core hours, and the profile is flat. About 1 in 3,500 still fails. |
| The order of all input in a short stall | Input behind the first 4 KiB of a connection or 64 KiB of a port is not sorted. Reading on [delays the other consoles](bugs/short-stall-reorders-mixed-inputs.md): by 110 to 358 ms with a limit of 1,024 datagrams alone, against 24 to 116. |
| A canvas reads only its region | The manifest has hashes of whole chunks only, so the first play must read those: 2.5 MB against 0.11 MB afterwards. |

## Missed without a known obstacle

- On separate machines, faults blank ticks, and the long run missed P1. Voters and sinks grow.
- A leader that can only send costs 116 ms, and a lossy or flapping rack over 90.
- A media push takes 9 times one copy on 105 machines.
- After 1,000,000 cues, a sink restarts 4.1 times and a voter 2.2 times slower than after 30,000.
- 2,048 faders by HTTP take 31% of a thread.
- `rig apply` cannot add a sink or change the address of a voter or sink, and the log does not identify hosts.
