# Pushing media to the rig

**Problem.** Counted from the manual, replacing three clips on 102 hosts took about 305 commands. Staging three clips dropped all others,
each host needed the source beside the installed copy, and each host allocated its own asset indexes. The target: 96 players have a 2 GB
update within twice the time of one copy, while cues stay on time. [Media transfer](../docs/internals/media-transfer.md) describes the
result, and [the results page](earlier-figures.md#media-push) has the figures.

## Topology

Only the first and the last were run; the other times are counted. T is the time of one copy, and t that of one piece.

| Option | Time for N hosts | Judgement |
| --- | --- | --- |
| The operator sends to each host, as with rsync | N × T | Measured: 3.88 T for 4 hosts. |
| Binary tree | 2 T + t × log N | Each inner host sends two copies, which uses the whole allowance. |
| Swarm with rarest-first | About T | Needs bitmaps and choking, and has several flows into each switch port. It spares fast hosts the pace of a slow one, but the command waits for the slowest anyway. |
| Multicast | T | Needs IGMP snooping, and its own repair and congestion control. |
| Chain | T + N × t | Chosen. One flow in and one out per host. |

With the existing extents of 1 MiB, 96 hops would cost 100 MB of link time; with 256 KiB they cost 25 MB, or 1.3% of 2 GB.

The operator assigns the sources, because it already hears from every host. The rule has no state but an order and the failed links. A host
that has not answered yet counts as a source: otherwise the early ones would all choose the operator.

## Who allocates

The leader has no media, so it cannot compute a version id, and a log entry would have changed the cue log for something that has no frame.
The operator's machine allocates, under a reservation at a majority of the voters. A plain compare-and-set at the end was the first idea:
a loser's record on a minority then has the same number as the winner's, and the next push cannot tell them apart. Reserving first fixes that.

## Attempts to break the reservation

A second reader tried the protocol on a local cluster of 3 voters, 4 players and a spare, each with its own directory. Each fix has a
test in `MediaPushTest` that failed before it.

| Fault | Fix |
| --- | --- |
| Of two overlapping pushes both succeeded, and the later one lacked the earlier one's clip: no host had that version yet, so it counted as interrupted. 10 pairs lost 5 of 15 acknowledged clips. | After its transfer a push asks a majority whether a higher number was granted. 10 pairs then lost 0 of 10; one of each pair failed. Storing the record again would also have failed after a voter's restart. |
| A restarted voter granted a number twice, and accepted both records, so one index could name two clips. | The grant is on disk. |
| With every player and spare off, the push succeeded, although hosts catch up only from each other. | It fails. |
| A repeated `--remove` was refused once its first attempt had installed the version, so it could not resume. | A name that has an index is accepted. |
| After `rollback --asset` and `rollback`, the next push built on the undone version. | Such a record never waits for its activation. [A similar case is open](bugs/rolled-back-push-returns.md). |
| A push reused the index of a deleted staged version. | It also reads `versions/manifest.toml`. |

These held, each run once with the fixes. No acknowledged clip was lost, each index had one name in all manifests, and the players' files were equal:

- 16 pushes killed after 0 to 600 ms and repeated from either of two machines. A clip of the active version stayed intact.
- Pushes from new machines with one voter down, restarted, erased, or replaced by the spare while a second was down. Without a majority the push fails.
- During the transfer: one voter erased, all three restarted, and one replaced by the spare. Each push succeeded.
- A player that was off for four versions.
- Media from `media stage` without `history.toml` and `manifest.toml`, as 0.1.0 left it, followed by a push, `--remove`, `rollback --asset` and another push.

Not tried: the binary of an earlier release, and erasing or replacing a voter between its grant and the commit. By reading, these remain:

- An erased or replaced voter has forgotten its grant. If the others that granted it are unreachable, a number can be granted twice.
- An acknowledged version that is not active is left out if every machine that has it is off. The voters cannot tell that from its deletion.
- `--activate` is a separate request after the check, so a push that begins and activates in between is superseded.

## Hashes

Replacing XXH3 in the chunk table would have changed every version id, and put SHA-256 (1.0 GB/s a core here) on the frame thread. So manifests
are unchanged, and SHA-256 is a layer for transfers. Its cost is that the first push hashes the existing files once. Repair has only the chunk
table, so it now uses the sealed stream of the maintenance port; that deleted its own handshake. Both stay on the blocking socket wrapper:
the maintenance port must still answer `restart` and `preflight` of the previous release, which rules out TLS there.

## Background priority was not enough

The first version had low CPU, I/O and socket priorities, and disturbed the show. 8 players, 50 MB, links of 100 Mbit/s, 20 cues/s; the
control runs had no takeover and no blank.

| Change | Push (one copy: 4.3 s) | Takeovers | Blank ticks | Acknowledgement, p99 |
| --- | --- | --- | --- | --- |
| Priorities only (BBR), 6 runs | 5.4 to 5.8 s | 26 to 34 | 1 to 4 | 24 to 30 ms |
| Receive window of the current rate × (round trip + 1 ms), 2 runs | 6.8, 7.9 s | 0 | 0 | 3.3, 3.6 ms |
| The window never shrinks | 7.8 s | 0 | 0 | 3.9 ms |
| Acknowledgements at normal priority | 5.7 s | 0 | 0 | 3.5 ms |

The disk was the first suspect, but tmpfs gave the same figures. The queue is at the switch port in front of the receiver, which no priority
on a host reaches. The lost throughput was first blamed on delayed acknowledgements after a shrinking window; the third row shows that this
was wrong. The acknowledgements waited behind the host's own upload. A host whose queue has neither priorities nor fair queueing will still
lose that third.

## 96 players

The first run, 100 MB at 40 Mbit/s, took 2.88 T with the four cores 90% busy. A receiver woke for each packet, so it now waits for a whole
piece (`SO_RCVLOWAT`). That change was not timed by itself: the rows at 40 Mbit/s on the results page precede it, and the others follow it.
At 15 Mbit/s the push took 1.86 T, but the show still had 157 takeovers and 20 blank ticks. The cause is not established. It needs 96 hosts
with their own cores.

## What is not measured

All hosts shared four cores and one disk with other work, and 96 copies of 2 GB did not fit. So the size and the host count were measured
separately. Nothing was run on separate machines or a real switch.
