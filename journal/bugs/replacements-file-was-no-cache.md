# `replacements.toml` was not only a cache

**Found by** an independent model tester of the operator's tools. Without the file, a rig whose sink was on
a spare never elected a leader, and `verify` read the voters' former directories and reported P1 as
violated. A damaged file stopped the sink and `cuelock mute`.

**Cause.** Voters announce an assignment once they know that it is committed. After a cold start that needs
an election, which needs the sink, which waited for the announcement.

**Fix.** A node creates its directory `NAME.N` only after assignment N has committed, so loading a cluster
directory merges the assignments that its data directories prove. A damaged file counts as empty, with a warning.
Announcing uncommitted assignments was rejected: a spare could then start for an entry that is truncated.

**Cost.** One directory listing per voter, sink and spare, now [only in the commands that need it](commands-list-data-directories.md).

**Test.** `Replacements.DataDirectoriesReplaceAMissingOrDamagedFile`. `test_old_sink_returns_after_an_election`
had relied on the bug to read the old sink's frames; it now links only that sink's directory.
