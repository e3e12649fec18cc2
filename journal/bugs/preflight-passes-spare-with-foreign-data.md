# Preflight passes a spare that has an earlier cluster's data (fixed)

**Found by** an independent model tester of the operator's tools, after such a directory
[stopped counting as a replacement](new-cluster-inherits-spare-data.md). The spare is idle and passes every check. `replace` then commits the
move and ends unconfirmed, because the spare exits with status 2. Only the spare's log names the directory. Erase it, and start the spare again.

**Cause.** A node checks the identity of a data directory only when it starts to use it.

**Fix.** A host's inspection lists each directory in its data directory whose identity has another cluster id. Preflight fails `hosts` for
it, and `replace` does not move a healthy voter there. Moving the directory aside automatically was rejected: a mistyped `cluster_id` would then
start a voter with an empty disk.

**Test.** `test_preflight_names_a_spares_directory_of_another_cluster`.
