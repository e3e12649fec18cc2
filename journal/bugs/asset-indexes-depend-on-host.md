# An asset's index depends on what its host has staged (partly open)

**Found by** independent model testers of shows and of the operator's tools. After the deletion of an unused version, a GO
for `intro` showed `encore`. Staging a version again gave another id, or failed without its manifest.

**Cause.** Staging appends new names to the longest manifest on that host. The log stored only indexes.

**First fixes.** `versions/manifest.toml` keeps the indexes of deleted versions, and voters
[prefer the active version's names](inactive-manifest-renumbers-assets.md). A load logs a 31-bit hash of each staged name
that the show plays, and a voter refuses to activate a version that has another name at such an index. That left two
cases: a voter that lacks the active version's manifest, and one that has not yet applied the last activation or load.

**Fix.** An activation logs the hashes of all its names, and a cue those of the staged assets that it plays. The leader
refuses, as `asset_index_conflict`, a cue, load or activation that gives another name to an index of the active version or
the loaded show. A voter without the active manifest also hides the names that the logged hashes contradict. It therefore
answers `manifest_missing`, which sends a command to the next voter, and still plays the assets on which both versions agree.

**Rejected.** Indexes are positions in arrays, so they cannot be hashes of names. Comparing manifests fails after a
voter's restart, when the deleted one is gone. Sending only the version from which a voter took the names would refuse a
correct cue that passes a lagging voter just after an activation. Hashes in the activation were rejected at first for
the size of snapshots; playback now drops them from its state.

**Cost.** New fields of cue log 4: up to 5 bytes per asset in an activation and in the first and last part of a load, and per
`play` of a staged asset. Under an activation that 0.1.0 logged, a voter without that manifest refuses every staged name.

**Open part.** [`media push`](../media-push.md) allocates the indexes once. With `media stage`, a host that missed a version still computes other indexes, so its version may be refused. A load or an
activation that 0.1.0 logged has no hashes, and the leader has no manifests from which to restore them. Until each is
repeated, only the receiving voter protects the active version, and nothing protects the show's assets that it lacks.

**Tests.** `AssetIndexTest`, `MissingManifestTest`, `tests/system/deployment/test_asset_indexes.py` and `StageMediaTest`; for the cause that remains,
`KnownBugStaging.AssetIdDoesNotDependOnTheVersionsOnThisHost`.
