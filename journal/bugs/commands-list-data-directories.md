# A hung data directory blocked commands on its machine

**Found by** an independent model tester of the core. While opening a follower's data directory took 8 s, `cuelock mute`
took as long, and so did the start of a sink that shares the cluster directory. Nothing was lost.

**Cause.** Loading a cluster directory listed the data directory of each voter, sink and spare, because those
[prove the replacements](replacements-file-was-no-cache.md) if `replacements.toml` is missing.

**Fix.** Commands that use only the network or the media list none; they ask the spares if a node has moved. A starting node
lists its own, the spares' and those of nodes that have moved. Listing only its own was rejected: on one machine without the file, two
replaced voters could then form a majority with their old disks before their spares announce themselves.

**Cost.** `up`, `nodes`, `verify`, `export`, `report` and `rig generate --keys-from` still list them all. A spare's hung directory still
delays the start of a node in the same cluster directory.

**Tests.** `test_mute_does_not_depend_on_the_data_directory_of_a_voter`, `Replacements.ProcessReadsOnlyTheDataDirectoriesThatConcernIt`
and `SpareLearnsThatItsNodeHasReturned`.
