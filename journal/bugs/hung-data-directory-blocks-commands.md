# A hung data directory blocks commands and starts on its machine

Open. **Found by** an independent model tester of the core.

**Symptom.** Opening a follower's data directory takes 8 s. On that machine, `cuelock mute` takes 8 s, and a restarted sink is dark for 8 s.

**Cause.** Loading a cluster directory lists the data directory of every voter, sink and spare, because
[those directories prove replacements](replacements-file-was-no-cache.md).

**Why it is open.** No fix was built. A node that skipped the other directories, or gave up on one, could miss a replacement, and a cold start on one machine would
then elect no leader again. A safe fix must list them in the background and apply the result later.

**Workaround.** Send commands from the operator's directory, which has no data directories, or mute through the console.

**Test.** None. The tester delayed the call with `strace`; the file leases with which the tests imitate a hung disk do not apply to a directory.
