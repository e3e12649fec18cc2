# A new cluster inherited the replacements of an earlier one

**Found by** an independent model tester of the operator's tools. It was installed over the old directories, and its
sink started on a spare that had no displays.

**Cause.** `replacements.toml` did not name its cluster, and any host announces what that file says.

**Fix.** Version 2 of the file has the `cluster_id`, and the file of another cluster counts as empty.

**Cost.** A file of version 1 is still trusted, and is rewritten only at the next replacement. Delete it when you
install a new cluster.

**Test.** `Replacements.FileOfAnotherClusterIsIgnored` and `FileOfVersion1IsRead`.
