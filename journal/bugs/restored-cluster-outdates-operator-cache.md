# `replace` reported a move that it had not made

**Found by** an independent model tester of the operator's tools. Every host was restored from backups that predated a
replacement. The operator's `replacements.toml` still had it, so `replace` skipped the assignment and exited with 0, and
other commands named the wrong host.

**Cause.** The cache was only ever merged upward.

**Fix.** `replace`, `restart`, `collect` and `preflight` discard an operator directory's cache if most voters answer and
no host knows one of its assignments. A node's own file stays, because it is part of that node's backup.

**Cost.** Until one of those commands has run, the others use the outdated cache. If only unreachable hosts know a new
assignment, it is forgotten until one answers.

**Test.** `test_operator_forgets_a_replacement_that_most_voters_lack`. `test_nodes_omits_a_replacement_that_most_voters_lack` is the expected failure
of the outdated cache.
