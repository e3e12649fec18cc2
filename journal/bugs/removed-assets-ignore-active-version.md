# "Removed assets" ignored the active version

**Found by** an independent model tester of the operator's tools.

**Symptom.** The operator staged an update without an asset, and then a correction of that update. The second `media stage` named no
removed asset, although its activation removes that one.

**Cause.** Staging compared only with the last staged version.

**Fix.** `media stage` also compares with the active version. It asks the cluster first. That alone left the bug on a player's host,
which has no token, and while the cluster is stopped. So players note the version that they play in `active-media.toml`. Without
an answer or that file, staging compares with every version on the machine. Doing so always was rejected: the initial one cannot be
deleted, so every run would list the sample assets.

**Cost.** One status request, which waits for its timeouts if the hosts are unreachable. The file is not synced, so that a slow disk
delays no player's media thread. It is outdated if all players of the machine were down during an activation, until one runs.

**Tests.** `RemovedAssets`, `test_stage_names_the_assets_that_the_active_version_would_lose`,
`test_stage_names_the_active_versions_assets_without_a_cluster` and `test_stage_without_a_cluster_omits_assets_of_inactive_versions`.
