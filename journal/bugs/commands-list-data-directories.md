# A hung data directory blocks commands on its machine (open)

**Found by** an independent model tester of the core. While opening a follower's data directory took 8 s, `cuelock mute`
took as long, and so did the start of a sink that shares the cluster directory. Nothing is lost.

**Cause.** Loading a cluster directory lists the data directory of each voter, sink and spare, because those
[prove the replacements](replacements-file-was-no-cache.md) if `replacements.toml` is missing.

**Why it is open.** Skipping the listing in a rig without spares would bring that bug back for a node whose spare was
removed, and would not help other rigs. A separate way of loading for commands was not attempted. Run commands from an
operator's directory, which has no data.

**Test.** `test_mute_does_not_depend_on_the_data_directory_of_a_voter`, a strict expected failure.
