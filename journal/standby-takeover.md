# A standby that always sends, or a timeout and a logged lease

## Problem

A takeover may leave at most 2 blank ticks. Our standby sends every record, so the sink can switch
within the tick. That doubles the records, and the lease reaches the log only afterwards. The usual
design detects the failure by a timeout and commits the new lease first.

## Options

**Always sending** is [the design](../docs/internals/takeover.md) at ecf820d.

**Logged lease** is [timeout-lease.patch](experiments/timeout-lease.patch). When the holder has sent
no record for the timeout, the sink asks the leader for a lease. The leader commits it and answers,
and the sink tells the standby, which only then sends records. To be a fair rival, it also has these:

- The timeout counts from the arrival of the last record, not from a blank tick. Records are 16.7 ms
  apart and arrive most of a tick early, so 22 ms can expire before any tick is blank.
- The standby follows the log and renders, so it sends the open frame at once. It still reports its
  log position and media status, and probes the clock.
- The old holder stays on air until the new one delivers, so a false takeover blanks nothing.
- The request goes to every voter every 2 ms, so a new leader has it at once.

A surface's first lease is granted as before. Manual takeover and drain were not ported.

## Method

48 surfaces, 5 voters and 60 fps, with the tools of
[tradeoff-measurement.patch](experiments/tradeoff-measurement.patch). Each real cell is one run of 12
kills at 200 cues per second, on one 8-core virtual machine that was not fully idle. Each simulated
cell is 100 seeds with one kill, at 100 cues per second.

## Blank ticks per kill

Mean, and the maximum in brackets.

| Fault | Always sending | Lease, 22 ms | 40 ms | 100 ms |
| --- | --- | --- | --- | --- |
| Real: primary killed | 0 | 0.2 (1) | 1.1 (2) | 5 (5) |
| Real: primary and leader killed | 0 | 0.5 (1) | 1.1 (2) | 5 (5) |
| Simulated: primary killed | 0 | 0.01 (1) | 1.2 (2) | 5 (5) |
| and the leader killed | 0 | 0.4 (2) | 1.2 (2) | 5 (5) |
| and the leader's power cut | 0 | 0.8 (1) | 1.2 (2) | 5 (5) |
| and all voters' disks stalled for 100 ms | 0 | 5.7 (6) | 5.8 (7) | 5.8 (7) |

A surface without a sending player also delays every cue. In the real primary kills, 100% of the
cues were on time with the always-sending standby, and 98.4, 90.8 and 57.6% with the three timeouts.
In the disk stall the surface went dark, and 31 to 32% of the cues were refused, against none.

## False takeovers

| | Always sending | Lease, 22 ms | 40 ms | 100 ms |
| --- | --- | --- | --- | --- |
| Both real runs, 12 to 15 s in total | 1 | 26 | 0 | 0 |
| Simulated, no fault | 0 | 0 | 0 | 0 |
| Simulated, 100 s of 1% packet loss | 0 | 1,243 | 0 | 0 |

The simulated ones blanked no tick. Each lease needs a commit.

## Cost

Real processes at 20 cues per second, with a 40 ms timeout: three alternating samples of 2.4 s. CPU is
in percent of one core. Datagrams are the host's `OutDatagrams` counter.

| | Always sending | Logged lease |
| --- | --- | --- |
| Datagrams per second | 17,500, 18,400, 18,400 | 14,900, 13,800, 13,900 |
| Of those, records (computed) | 5,760 | 2,880 |
| Sink CPU | 10.6, 12.3, 12.9 | 11.8, 10.6, 10.0 |
| CPU per player, decoding included | 2.12, 2.21, 2.30 | 2.23, 2.19, 2.21 |

The records explain 2,880 of the mean difference of 3,900 datagrams. The rest was not traced. A
standby that did not render would save its decoding, but a real decoder could then not start within
a tick; that variant was not built.

## Decision

Always sending. It costs about 4,000 datagrams per second and about 1% of a core at the sink, which
is within the variation between runs. It blanked no tick in 424 kills, has no timeout to tune, and
needs neither a leader nor a disk. The logged lease meets the 2-tick limit only while consensus is
fast, and without a quorum it cannot take over at all.

## Wrong guesses

- The design assumed that no failure detector fits in two ticks. One does: 40 ms stayed within the
  limit with no false takeover, although with no margin and a visible blank at every kill. The real
  weakness is the dependence on a commit.
- Killing the leader too was expected to add an election to the gap. The election runs during the
  timeout, so it shows only at 22 ms.
- The silent standby was expected to save player CPU. No saving was measurable: it still wakes and
  renders on every tick.
