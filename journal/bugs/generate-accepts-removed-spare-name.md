# rig generate accepts the name of a removed spare (partly open)

**Found by** an independent model tester of the operator's tools.

**Symptom.** A spare is removed while it runs a node, and a later rig has a spare of that name. With the manual's
`--keys-from hosts/control-1`, `rig generate` accepted it. `cuelock restart` refuses such a rig, but after a restart by hand
[the new spare takes the node](readded-spare-takes-node.md). If that is the sink, the stage goes dark.

**Cause.** `check_new_spares` needs `replacements.toml` and the current list of spares. A voter's installed directory has both, but
a generated one has no assignments.

**Fix.** With `--keys-from`, the command makes the check of `restart` against the running cluster, and writes nothing if it fails.

**Cost.** For a rig with spares it now opens connections: up to 0.5 s without an answer, and 1 s per dead former host of a moved node.

**Open part.** If no node answers, no fix of the command exists. The rig file and the first generated directory are the same
whether or not the spare was removed in between, and in the second case the rig is correct. Letting the node's own host
overrule the assignment was rejected: a host [with an outdated file](unknown-spare-taken-for-removed.md) would then take the node
from a working spare for good. Give each new spare a new name.

**Tests.** `test_generate_asks_the_running_cluster_about_a_removed_spare`; for the open part,
`test_generate_refuses_a_spare_with_the_name_of_a_removed_one`, a strict expected failure.
