# A fair etcd baseline

## Problem

The latency targets are ratios to etcd, so a badly configured etcd would meet them for us. The first
baseline ran at normal priority on a host with another job, and gave these p99 figures: 24 ms for a
single cue, 34 ms for one transaction, 177 ms for 200 separate puts and 39 ms for 200 over a second.
Its gap after a leader kill was 78 ms, with timers of 5/50 ms.

## Options

etcd 3.4.23 on 8 idle cores. These are short runs of 300 cues, 10 to 24 bursts or 3 seconds, so a
burst's p99 is its maximum. Cells are p50 / p99 in ms.

| Priority, watchers, decode load | Single | Transaction | Separate | Over 1 s |
| --- | --- | --- | --- | --- |
| Normal, all members, aligned | 7.6 / 11.5 | | | |
| Normal, all members, spread | 7.2 / 10.9 | 17.6 / 31.1 | 120 / 172 | 15.1 / 37.6 |
| Normal, leader, spread | 7.3 / 10.9 | | 98 / 137 | |
| Negative nice values, all members, spread | 8.5 / 19.7 | 18.8 / 32.1 | 108 / 159 | |
| `SCHED_RR`, all members, spread | 8.3 / 20.1 | 16.9 / 20.4 | 97 / 158 | 11.8 / 29.7 |
| `SCHED_RR`, leader, spread | 7.0 / 14.5 | 15.1 / 21.8 | 61 / 94 | 10.7 / 26.3 |
| `SCHED_RR`, leader, aligned | | | 67 / 92 | |

| Timers | Gap after a kill, p50 / max of 3 or 4 trials | Elections in 6 s of separate bursts, `SCHED_RR` |
| --- | --- | --- |
| 5/25 | 38 / 79 at normal priority | 0 |
| 4/20 | 30 / 37 with `SCHED_RR` | Not run |
| 2/10 | 18 / 24 with `SCHED_RR`; 41 / 181 at normal priority | 6 and 7 |
| 1/5 | 20 / 25 with `SCHED_RR` | Not run |

## Decision

No configuration wins every row, and the winner may differ on another host, so the comparison tunes
each row where it runs. Nice values gained nothing over `SCHED_RR` and were removed. Both 5/25 and
2/10 are reported, with their spurious elections: quoting only one would hide either etcd's best gap
or its price.

## Wrong guesses

- The first baseline concluded that the placement of watchers does not matter. With real-time
  priority, moving them to the leader takes 40% off a burst of separate puts.
- The first isolation rule matched the leader's local ports, and the run hung. Linux can give one
  ephemeral port to several connections with different destinations, so the rule probably cut off a
  watcher too. Matching port pairs ended the hang.
- One run per commit seemed enough. Of six runs of the finished code, four had 86 s or more of host stalls, and their
  ratios for a p99 ranged from 0.1 to 1,120, depending on whose turn the stalls hit. Even the two quiet runs gave 1.5 and 0.6
  for an array, because two slow bursts in 100 set the p99.

## On the emulated network

The rows first compared Cuelock's acknowledgement with etcd's delivery, which are different events. They now compare the time at which the
last player can act. For Cuelock that needed a trace event on the players, because a standby reports its release only with its next record.
The change costs Cuelock: on loopback, a single cue is acknowledged in under 8 ms, but the standbys get its release only 6 ms before they render.

- etcd does not bind its outgoing connections, so all five members would have shared one emulated host's queue for half of their traffic. Each
  member has its own user id, and a routing rule selects its source address.
- Fixed timers of 5/25 and 2/10 ms left the reader to weigh a gap against elections. The comparison now selects the shortest timers without more elections than Cuelock.
  In a rehearsal, 2/10 and 3/15 caused 10,800 and 4,000 per hour on the slow network, and 2/10 caused 570 on loopback.
- Six of nine runs of the fault row on the 32-core machine failed, four during heavy steal time, and three of them visibly because a write had not succeeded after 500 attempts. Each attempt had 50 ms, and a backlog of
  puts takes etcd over 100 ms, so the retries probably sustained the overload. The timeout now doubles. The first guess, a wrong firewall rule, did not reproduce.
- The second full run with all decode loads at the start of the tick was dropped to save time. The remaining one spreads them as Cuelock's players do.
