# A voter trusted the marker of a former host

Fixed. Independent model testers of the core named it with [the sink's stale marker](stale-sink-marker.md).

**Symptom.** The rig file moves a voter to another host and back, and the first host does not reboot. Its old disk matches its old marker,
so the voter counts as admitted. With one lagging voter it can elect a leader that lacks committed entries.

**Cause.** A marker proves that a disk is current only if the voter has run nowhere else.

**Fix.** Both moves rewrite `cluster.toml` while the voter is stopped on that host. If the file has changed since the last write of the
cue log, a matching marker is distrusted, and the voter starts unverified.

**Rejected.** A hash of the file's time in the marker would also distrust every voter whose file changed while it
ran. A later crash with one voter down would then lose the quorum.

**Regression.** At first any edit of `cluster.toml` while a voter was stopped had the effect of a reboot, which could
[lose the quorum](cluster-file-edit-loses-quorum.md). Now the other voters confirm its marker.

**Limit.** A host that missed both rewrites is still an [undetected rollback](cues-lost-with-every-copy.md).

**Tests.** `VoterThatReturnsToAnOldHostElectsNoOutdatedLog` and `test_moved_voter.py`.
