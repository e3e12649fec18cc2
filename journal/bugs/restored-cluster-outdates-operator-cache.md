# `replace` reported a move that it had not made

**Found by** an independent model tester of the operator's tools. Every host was restored from backups that predated a
replacement. The operator's `replacements.toml` still had it, so `replace` skipped the assignment and exited with 0, and
other commands named the wrong host.

**Cause.** The cache was only ever merged upward.

**Fix.** A command discards an operator directory's cache if most voters answer and no host knows one of its assignments. A node's
own file stays, because it is part of that node's backup. At first only `replace`, `restart`, `collect` and `preflight` did so, and
[`nodes` stayed outdated](nodes-names-lost-spare.md). Now `nodes` does too, and every HTTP command once a node fails to answer on a spare.

**Cost.** In an operator's directory with a cached replacement, `nodes` waits about 0.5 s for a dead host. If only unreachable hosts
know a new assignment, it is forgotten until one answers.

**Tests.** `test_operator_forgets_a_replacement_that_most_voters_lack`, `test_nodes_omits_a_replacement_that_most_voters_lack` and
`test_status_finds_a_voter_whose_replacement_was_lost`.
