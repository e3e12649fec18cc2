# "Removed assets" ignored the active version

**Found by** an independent model tester of the operator's tools.

**Symptom.** The operator staged an update without an asset, and then a correction of that update. The second `media stage` named no
removed asset, although its activation removes that one.

**Cause.** Staging compared only with the last staged version.

**Fix.** `media stage` asks the cluster for the active version, and compares with both. Comparing with every version on the
machine was rejected: the initial one cannot be deleted, so every run would list the sample assets.

**Cost.** One status request, which waits for its timeouts if the hosts are unreachable. While the cluster is stopped, and on a
player's host, which has no token, the line still compares only with the last staged version; the manual says so. An
activation that would [empty a playing layer](activation-empties-playing-layer.md) is refused in any case.

**Test.** `test_stage_names_the_assets_that_the_active_version_would_lose`. The stopped cluster is an expected failure beside it.
