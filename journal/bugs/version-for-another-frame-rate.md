# A version for another frame rate was activated

**Found by** an independent model tester of the operator's tools. After a change from 60 to 50 fps with the old
`versions`, a clip of 10 s lasted 12 s.

**Cause.** Nothing compared the manifest's `frame_rate` with the rig's.

**Fix.** `media activate` refuses such a version and names both rates, and a voter ignores it unless it is already
active. Refusing the manifest everywhere was rejected: a cluster in which such a version is active would go dark after
the upgrade.

**Regression.** The first version did not remember such a version, so [each invalid request parsed it again](other-rate-manifests-delay-cues.md).

**Test.** `test_version_for_another_frame_rate_is_not_activated`.
