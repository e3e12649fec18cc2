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

## Not built

- Another number of sinks, and new addresses of voters and sinks. One sink and a pair run different protocols, so no node may keep the
  old file while another has the new one.
- The simulator has one `Rig` for all hosts. It covers the entry, leader failures around it and ids beyond the table, but only the
  system tests run tables of different sizes.
- Host identities in the log.
