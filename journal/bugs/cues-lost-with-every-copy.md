# Cues are lost after two undetected rollbacks, or by a forced recovery (open)

Open, with no fix. Found by the Spin model (`LIMIT_TWO_ROLLBACKS`).

**Symptom.** A committed cue is missing after a cold election with two rolled-back disks, or after `cuelock recover --force`.

**What could be fixed.** A voter that [returns to a former host](voter-returns-to-old-host.md) lost entries with only one rollback.

**Why two rollbacks have no fix.** The rig promises to acknowledge cues with one voter of three down, and to start after a power loss.

- Run A: voter C stops, the disks of voters A and B and of the sink are copied, and the rig loses power at once.
- Run B: the same, but a cue is acknowledged before the power loss. Then the three copies are restored.

C took no part, players store nothing, and markers do not survive a reboot. So every node starts in the same state in both runs. Run A
must elect a leader and present, so run B does too, without the cue. No node has its bytes, so even a detected rollback could not restore it.
File times do not tell the runs apart, because a disk image keeps them. A counter outside the disks, such as a TPM's, would; the hosts need not have one.

With five voters, three have the cue, and a cold election by all five would tolerate two rollbacks. It would then not tolerate one
dead voter. If k rollbacks and d dead voters are to be survived, a cue needs more than k + d copies, and a majority of five is three.

**Why a forced recovery has none.** It is the operator's order to elect without the missing voters. A cue that only they have is on
no reachable disk, so the alternative is to wait, which is what happens without `--force`.

Acknowledged cues survive both if the sink keeps its log, because no voter campaigns without its release.

**Tests.** `KnownBugRecoveryTest.AcknowledgedCueSurvivesTwoRollbacks` and `KnownBugForcedRecoveryTest`.
