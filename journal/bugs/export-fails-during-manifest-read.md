# The first `show export` after staging many versions failed

**Found by.** An independent model tester of the operator's tools, in the
[fix for hung disks](hung-disk-blocks-control-inputs.md).

**Symptom.** After 8 versions of 3,000 clips were copied to running voters, `cuelock show export` failed once with 503.

**Cause.** Parsing the manifests outlasted the voter's wait of 80 ms, and the command did not retry.

**Fix.** It retries a 503 for 3 s, as it does for a load.

**Cost.** If the voter really lacks the manifest, the error comes 3 s later.

**Test.** `ClusterClientTest.RetriesTheExportWhileTheVoterReadsAManifest`
