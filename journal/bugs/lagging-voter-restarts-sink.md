# A lagging voter made a presenting sink restart itself

Fixed before its release. **Found by** an independent model tester of the core. A regression of [the return to the sink's log](slow-read-hides-sink-log.md).

**Symptom.** The sink presented from its players after a slow read. Three voters started, one of them a few cues behind, and every surface was black for 2.8 s.

**Cause.** One fetch of one voter ended the sink's incarnation, although the other two had the log. 1.5 s of the gap was a flush that could not succeed.

**Fix.** Most voters must have asked for 500 ms, and a sink whose read has timed out skips the flush.

**Cost.** Voters that do need the log wait 500 ms longer.

**Test.** `WaitingMajorityTest`.
