# Stored snapshots

## Problem

After 1,000,000 cues, a rig of 48 surfaces needed 34 to 42 s to restart, against 1 to 2 s after 30,000. A voter spent 3 s on executing its log.
It then folded its playback state at 32,000 entries per second, and until that ended, it had no snapshot for the players. The index of request ids
also grew by 10 to 20 bytes per request. The target was twice the time and memory of 30,000 cues.

## Decision

The spill file has a name, and a second file holds a copy of the derived state and the list of pages that it needs. The log is never truncated, and
no snapshot is sent to another voter, so consensus is unchanged.

| Question | Chosen | Rejected, and not built |
| --- | --- | --- |
| Where does the replay resume? | At the start of a segment, whose hash link survives compaction. | At a record: compaction removes its hash. |
| What ties the state to the log? | The term, index and hash of its last entry, and the cluster id. So it may cover uncommitted entries. | Waiting for a commit: a restarted voter does not know its commit index. |
| Which state? | A voter's oldest checkpoint, which a truncation could already restore. A sink's copy from one interval before, so that it still reports the cues that it missed. | The latest state: it needs a copy of 16,000 request records on the protocol thread. |
| Are old segments and pages read? | Their hashes are verified, so damage is repaired at the same start as before. | Verifying on first use: the start would take constant time, but a bad page would end a voter during a show. |
| How is the state encoded? | By reflection: Boost.PFR for aggregates, and a structured binding for classes. A forgotten member does not compile. Only the same program file reads it. | A schema with field numbers: it survives an upgrade, but a forgotten field or a changed rule gives a wrong answer. |
| The index of request ids | 256 append-only buckets on disk, with a Bloom filter per page: 3 bytes per id in memory. | A hash table on disk, or a filter of fixed size: memory is constant, but new ids read the disk on the protocol thread. |

The first merge with other work added a member to `VoterState`, and the build failed as intended.

## Results

SIGKILL with a warm page cache, at 48 surfaces on 4 cores of a machine with a load average above 100. Each row is one run, in seconds until the
node reports itself redundant, presenting or ready.

| Version | Cues | Follower | Sink | Rig |
| --- | --- | --- | --- | --- |
| Before | 30,000 | 0.22 | 0.18 | 2.26 |
| Before | 1,000,000 | 3.50 | 1.69 | 41.8 |
| First version, 13% steal time | 1,000,000 | 0.76 | 0.47 | 4.21 |
| With huge pages for segments | 30,000 | 0.23 | 0.18 | 2.06 |
| With huge pages for segments | 1,000,000 | 0.30 | 0.37 | 1.76 |

`history_restart` at 8 surfaces, whose cues have more actions:

| Cues | Follower | Sink | Rig | Voter's memory, before and after the restart | Sink's |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 0.10 | 0.15 | 0.35 | 26 and 24 MiB | 23 and 24 MiB |
| 1,000,000 | 0.28 | 0.25 | 0.60 | 47 and 29 MiB | 36 and 22 MiB |
| 30,000, with a sink pair | 0.16 | 0.14 | 0.40 | 26 and 24 MiB | 24 and 22 MiB |
| 1,000,000, with a sink pair | 0.36 | 0.23 | 0.66 | 48 and 31 MiB | 36 and 23 MiB |

At 20,000 cues per second, a voter went from 61 to 105 MiB within 55 s before, and from 71 to 78 MiB in the same time afterwards. In both versions a compaction adds up to 60 MiB
for a moment. No step of a protocol thread took 8 ms in the run of `history_restart`.

The simulator compares every restored voter and sink with a replay of its log: the entries, every field of the state and a voter's answer to every request. Three hundred
seeds loaded 382 snapshots and ignored 26 that did not match their logs. A power loss there tears the snapshot or drops a page one time in four.

## Faults found in review

| Fault | Evidence | Fix |
| --- | --- | --- |
| Another history with the same terms accepted the state. Within the first segment no hash link applies, and terms repeat after every `cues` directory has been deleted or restored. | `IsIgnoredInAnotherHistoryWithTheSameTerms` | The state names the hash of its last entry. |
| A sink that had resumed from a player stored that player's projection of a scheduled cue. A restart used to replace it with the complete cue. | `SinkStoresNoStateFromAPlayersProjection`, once the simulator compared sinks too | The sink stores no state while it has such a cue. |
| Each restart could leave unlisted pages in `spill` for good: up to a segment of entries, or all request records after an ignored state. | `RestartsReuseTheSpaceOfUnreferencedPages` | New pages fill the gaps between the listed ones. |
| The sink's read timeout of 1 s applied to each page of 32 KiB, but to a whole segment of the log. | With 100 ms added to each read of a `spill` of 9 MB, the sink presented after 15 s. | The timeout applies to 16 MiB of pages: 1.3 s, as with a read that never ends. |
| The first snapshot after a replay synced the whole spill file at once, on every voter after a cold start. | In a model with 171 MB of dirty pages on ext4, the slowest concurrent 4 KiB sync took 117 to 137 ms in four runs. | `sync_file_range` in steps of 1 MiB: 3 to 14 ms. |

## What stands in the way

- The start is still linear in the history. A voter reads and hashes 84 MB of segments and 171 MB of pages, which is about half of its 250 ms of CPU time,
  and rebuilds its filters in 26 ms. After a reboot, those bytes come from the disk; that was not measured.
- Memory still grows by 3 MB per million requests. The filters of ended performances could be dropped, but a late retry would then read every page of its bucket.
- By calculation, one new id in 9,000 per million requests of history passes a filter, and reads a page on the protocol thread. That page is usually in the page cache.
- The first start of a new program file replays the log, as slowly as before. A rolling restart hides that.

## Wrong guesses

- Verifying the hashes seemed almost free. The first version also took a page fault for every 4 KiB of each segment, and the compactor read every
  compacted segment again only to find that it was compacted. Both changed together, and the steal time differed, so their separate gains are unknown.
- The snapshot thread runs at normal priority, but freeing the copied state takes the lock of the protocol thread's heap. It now raises its priority for that.
