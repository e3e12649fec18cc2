# Preflight passes a spare that has an earlier cluster's data (open)

**Found by** an independent model tester of the operator's tools, after such a directory
[stopped counting as a replacement](new-cluster-inherits-spare-data.md). The spare is idle and passes every check. `replace` then commits the
move and ends unconfirmed, because the spare exits with status 2. Only the spare's log names the directory. Erase it, and start the spare again.

**Cause.** A node checks the identity of a data directory only when it starts to use it.

**Test.** `test_preflight_names_a_spares_directory_of_another_cluster`, a strict expected failure.

No fix was tried.
