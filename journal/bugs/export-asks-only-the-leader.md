# `show export` asked only the leader

**Found by** reading the code, and reproduced with test servers, not with a hung disk. If the leader could not read a manifest of
the show, the command failed after 3 s with the advice to ask another voter.

**Cause.** Each retry went to the leader again.

**Fix.** After those 3 s the command asks each healthy follower whose log is as long as the leader's, in the same term. A lagging one
could return an earlier show.

**Cost.** If no voter has the manifest, the error comes at least 0.5 s later.

**Test.** `ClusterClientTest.ExportsFromACurrentFollowerIfTheLeaderLacksAManifest`.
