# A spare's leftover data took the sink from a new cluster

**Found by** an independent model tester of the operator's tools, as a regression of
[an earlier fix](replacements-file-was-no-cache.md). An earlier cluster had run its sink on a spare. A new one was installed, and the
spare kept `data/spare-1/sink.1`. When it started, the healthy sink became idle and every surface was dark.

**Cause.** The directory's name counted as proof of a replacement. The spare announced that before it checked the identity file.

**Fix.** A directory whose identity has another `cluster_id` proves nothing.

**Cost.** One file read per such directory. If the new cluster later moves that node to that spare with the same generation, the spare
exits with status 2 and names the directory, as in 0.1.0. Moving it aside was rejected, because a wrong `cluster.toml` would then
displace real data. Preflight [reports it](preflight-passes-spare-with-foreign-data.md).

**Test.** `Replacements.DataDirectoryOfAnotherClusterProvesNothing`.
