# A voter did not exit while a read of its media versions hung

Fixed. **Found by** an independent model tester of the operator's tools.

**Symptom.** After SIGTERM, the process ended only with the read: after 45 s in the test.

**Cause.** The destructor of `MediaNameReader` joined the reading thread.

**Fix.** It detaches the thread if a read is in progress. The read owns a copy of the configuration, and its result is dropped.

**Limit.** The first read, while the voter starts, still has no timeout.

**Cost.** That copy.

**Tests.** `MediaNameReader.IsDestroyedWhileAReadHangs` and `test_hung_manifest_exit.py`.
