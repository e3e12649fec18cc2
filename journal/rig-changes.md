# Changing a running rig

## Problem

A changed surface list needed a new cluster: the datagram key and the stored identity both hashed the surface names, and every table is
sized once from a `const Rig&`. Counted from the manual, that was about 620 commands for 102 hosts, and it lost the history.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
| --- | --- |
| Resize the live tables when an entry commits | About 50 lines size something from the rig, on three threads per node. Each needs a rule for truncated entries. |
| Size every table for 512 surfaces | Every status and every tick would pay for surfaces that never exist. |
| Renumber the surfaces and translate the log | Every stored entry and frame record has indexes, and the history hash covers them. |
| **Append-only ids, one logged entry, and the rolling restart** | Chosen. A node rebuilds its state from the log at each start anyway. |

## Design

- A surface keeps its id and its first name for ever. The key scope and the identity hash the first names of the surfaces with which the
  cluster was created. So both formats are unchanged, earlier clusters need no migration, and a hand-edited file is still refused.
- A removed surface stays in `all`. Fingerprints, the loaded show and its layers therefore do not change, and the existing
  out-of-service rule skips it.
- `RigChange` states the whole set of absent ids, so a repeated entry is harmless. A surface that it admits returns to service only when
  a sink presents it. `rig apply` need not wait for new hosts, and a missing host blocks no cue.
- An addition restarts the voters twice. With one pass, a restarted follower would expand `all` to an id that the leader lacks. In the
  first pass the id is *pending*, and no request may address it. Only two things then cross between tables of different sizes: the vector
  in `SinkStatus`, which the receiver resizes, and sets of surfaces, which the leader masks.
- Each host merges the layout into its own `cluster.toml`, so local directories survive. The command keeps no progress record. It
  compares two hashes of each running process with the target, so a second run completes the first and restarts only what depends on the
  change.

## Wrong guesses

- The projection's shortcut for "every surface" looked as if it should ignore pending ids. A voter that did so would give a new player
  the actions of earlier cues. It uses the whole table.
- A show from `init` or from an earlier release has no typed names, and its export inferred `all` by comparing with the current table. After an addition
  that would have listed the old surfaces. It now compares with the initial ones.
- `rig diff` first read the status with the target's table, which the reader refused for its length. It now places surfaces by name.

## Review

- A voter that was restored with the file from before an addition exited with `vector::_M_range_check` while it replayed its log. An
  addition now logs a second `RigChange` after the staging, with `required_surface_count`. The first entry cannot serve: it precedes the
  staging. A sink may skip entries, so it reads the count from each `ReleaseRequest`. Both fetch the layout from a voter and restart. That
  alone failed: the partner's `OutputReport` reached the sink first. So every failed bounds check now leads to the same question. A
  question to the voters at each start was rejected, because it delays every restart and has no answer in a cold start.
- A command whose layout another had replaced still logged its last entry, and reported success. It now compares the voters' layout
  before each entry. The restart lock cannot cover a whole command, because the sinks that hold it restart.
- The test with the second network had a blank tick in 57 of 60 runs on one core. A starting sink read and replayed its preallocated
  segment at real-time priority, for about 20 ms, and the players on that core missed a tick of the partner. A paired sink now starts at
  normal priority. The first guess, the ring of the frame log, did not appear in the profile.
- The verifier's exemption hid a good record that the sink rejected, and an admitted surface that never got a picture. Both are reported
  now. It remains for a surface whose player moves, although the other player may keep its picture.

## Not built

- Another number of sinks, and new addresses of voters and sinks. One sink and a pair run different protocols, so no node may keep the
  old file while another has the new one.
- The simulator has one `Rig` for all hosts. It covers the entry, leader failures around it and ids beyond the table, but only the
  system tests run tables of different sizes.
- Host identities in the log.
