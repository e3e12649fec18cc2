# Tests on separate machines

## Question

One host cannot answer three questions:

1. Does an acknowledged cue survive a power loss that really drops unsynced writes on every voter? A
   killed process leaves the page cache intact.
2. What happens when a real `fdatasync` takes about 100 ms?
3. Does the relocatable archive run, and do the clocks lock, across separate kernels at MTU 1500?

Two machines suffice: one for the five voters, which loses power, and one for the sink, the players
and the client.

## Method

Two virtual machines with 4 and 8 AMD EPYC cores, joined by a user-space tunnel with a 3 ms round
trip, MTU 1500 and at most a few hundred Mbit/s. Both ran the unpacked archive, with 48 surfaces. Six
clients sent single cues and occasional arrays of 200, and retried until each answer was final.
`cuelock verify` checked the disks against their history.

## Results

| Run | Result |
| --- | --- |
| Two power losses of all voters, markers deleted; later 20 s of 53 ms syncs | 9,824 acknowledged cues, none lost; 0 defective ticks in 4,100. A control file written without a sync came back empty. 202 cues that were in flight were refused as too late. |
| Disk throttled until a synced write took 130 ms | 632 cues deferred and reported, mostly by at most 32 frames; 11 refused as too late; 0 defective ticks; acknowledgement p50 about 0.5 s |
| Clock | Locked, with an error bound of 1.5 ms on the voters |

## Surprises

- Even with a healthy disk, 60% of the cues were deferred, by up to 8 frames, and most cues were in
  arrays. Every player receives every entry, which is about 2 MB per burst, and here all five voters
  shared one slow link. That is the likely cause; it was not isolated. Sending a player only its own
  actions would cut it.
- The leader handed over 19 times in the 20 s of slow syncs. The throttle was shared and unfair, so
  some follower always looked four times faster. No promise was affected.
- The first power loss truncated the voters' text logs, so only the second cold election is on record.

## With the projected feed

The remaining question: do clocks lock and does the lead hold when the on-air players are on another
kernel than the sink? That takes three machines, of 8 AMD EPYC cores each: the voters; the sink and the
standbys; the on-air players and the client. The round trip was 3.0 ms at p50 and 6.3 ms at p99, at MTU
1500. [Another page](earlier-figures.md#separate-machines) has the result: 1% of burst cues were
deferred, not 60%. The workload and the machines differ from the first run, so the projection's share of
that gain is not isolated.

| Fault, in the same show | Result |
| --- | --- |
| Two power losses of all voters, markers deleted | Cold elections; 30,720 acknowledged cues, each exported once at its acknowledged frame |
| Syncs of 75 ms | 665 cues acknowledged, 655 of them deferred; p50 355 ms; 2 handovers |
| Syncs of 273 ms | 210 deferred and 155 refused as too late; p50 753 ms |

The 10,121 ticks had no defect, and `cuelock collect` gathered the logs from the running hosts.
`cuelock preflight` rightly failed the links, which exceed its 2 ms limit.
