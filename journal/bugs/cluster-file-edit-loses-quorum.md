# An edit of cluster.toml cost the quorum

Fixed. **Found by** an independent model tester of the core.

**Symptom.** One voter of three was dead. The operator stopped another, edited its `cluster.toml` and started it. Its disk and marker
were intact, but it stayed `recovering` until the dead voter returned or `cuelock recover --force` was run. A new comment was enough.

**Cause.** A regression from the fix for [a voter that returns to a former host](voter-returns-to-old-host.md), which took any
change of the file for a move. The host alone cannot tell an edit from a move and return.

**Fix.** The other voters can: a moved voter counted only after a majority without it had stored its `Readmit` entry. The voter still
starts unverified, but keeps its marker. Without a leader, `MarkerVerifier` asks the others for a `Readmit` entry after the end of its
log. One such entry removes the marker. If the other members of a majority have none, the voter is admitted.

After an edit of the whole stopped rig, those members are in the same state, and may all have returned to former hosts. So they first wait
300 ms for an objection, copy the sink's released entries and search those too. A rebooted sink needs their clock bounds before it can
answer, so they tell it that they are admitted as soon as they have each other's answers.

**Rejected.** Dropping the file's time, and letting a candidate ignore a voter that lacks its latest `Readmit`. Two returned voters of three
would then elect each other, and a returned voter could copy that entry before it voted.

**Cost.** Two more messages. If every running voter was edited while stopped and another is dead, the election needs the sink. A voter that is
restarted again between a leader's uncommitted `Readmit` for it and its confirmation loses its marker. The Spin model does not cover this rule.

**Tests.** `DistrustedMarkerTest`, with 3 and 5 voters, and `test_edit_of_the_cluster_file_keeps_the_quorum`.
