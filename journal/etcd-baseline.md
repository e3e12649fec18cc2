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
