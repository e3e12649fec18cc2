# After a restore from backups, `cuelock nodes` named a lost replacement

**Found by** an independent model tester of the operator's tools. [The fix for `replace`](restored-cluster-outdates-operator-cache.md) had missed this case.

**Symptom.** It said that an idle spare ran the sink, until `collect`, `preflight` or `replace` had run.

**Cause.** Only the maintenance commands compared the operator's `replacements.toml` with the hosts.

**Fix.** `nodes` does so too, and every HTTP command once a node fails to answer on a spare.

**Failed attempt.** Doing so after the failure of any node [delayed cues](dead-host-delays-commands.md).

**Cost.** With a cached replacement, `nodes` waits about 0.5 s for a dead host.

**Tests.** `test_nodes_omits_a_replacement_that_most_voters_lack` and `test_status_finds_a_voter_whose_replacement_was_lost`.
