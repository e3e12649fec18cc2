# Does the simulator catch protocol bugs?

There are 24 mutants. Nine were run for 500 seeds against the checks as they were, and six survived.
`trust_rolled_back_disk` then survived 1,000 seeds. Most of these bugs break a promise only after
several more faults in a narrow window. More seeds would make the check too slow to run, so the
checkers now test the step that the promise depends on. No mutant and no fault was changed.

| Survivor | Why | New check |
| --- | --- | --- |
| `release_without_hold` | Any recent fault excuses an `unconfirmed` cue. | Holds precede the release. |
| `vote_before_sync`, `vote_twice` | Two leaders need two majorities in one term. | Each vote is unique and synced. |
| `trust_rolled_back_disk` | A loss also needs a lagging voter and an election. | An admitted voter has what it acknowledged. |
| `commit_only_newest`, `no_term_start` | They only delay commits, and no timing check applied without the sink. | A commit takes at most 7 ms. |
| `commit_old_term` | Figure 8 needs a `TermStart` that is synced apart from the entries before it. | A majority has an entry of the leader's term. |

The last check restates Raft's commit rule, so it is the weakest evidence: no seed lost an entry. A
check of the consequence, that no voter without the entry could be elected, missed the mutant in
1,000 seeds and was dropped.

## A wrong guess about the control

The control first ran only the seed that had failed for each mutant. The unmutated code then had a
livelock in 4 of 600 seeds. A mutation changes what a seed does, so several mutants failed with that
livelock's symptom on seeds that the control passed. The control now runs the whole range.

## Review of earlier checks

- The check of P5 joined the voters reachable from all receivers of a request. Two separate
  minorities counted as a majority, and a voter that could not receive was free to acknowledge a
  retry. One receiver must now reach a majority, and a majority must reach the voter that answers.
- The daemon reads its deferred and urgent sockets in alternating batches, while the simulator
  delivered in order of arrival. It now uses the daemon's order.
- With the verifier's `slow_takeover` enabled, 5 of 500 seeds fail, with 7 to 26 blank ticks. The
  rule that replaced it sets no limit within 250 ms of a fault of the sink or of both players.

## Snapshots, the projected feed and cue lists

Fourteen more mutants make 38. Two survived 2,000 seeds at first.

| Survivor | Why | Change |
| --- | --- | --- |
| `sink_serves_projected_log` | It needs an empty sink, no voter and a restarted player at once. | One fault does all three. It also found a real defect. |
| `commit_only_newest` | With batched requests, it no longer delayed a commit past 7 ms in those seeds. | A leader commits an entry as soon as a majority has reported it. |

An unrelated change of timing later let `snapshot_past_undecided_cues` survive: it needed a snapshot that ended on
the faulty `Outcome`. The simulator now compares every `settled_frame` with the requests after it.
