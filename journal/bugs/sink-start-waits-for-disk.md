# A restarting sink waited for a read that hung (partly open)

Fixed for the cue log. Found by an independent model tester of the core.

**Symptom.** The sink crashed, and a read of its cue log took 5 s. The stage was dark for 5.2 s, against 0.08 s with an erased log.

**Cause.** The sink loaded its log before its first tick, with no timeout.

**Fix.** A sink with its marker gives up a segment after 1 s, and fetches the log from the other nodes. Once it presents and has every
entry, it renames the old segments to `NUMBER.orphaned` and stores the log again, so a disk that was merely busy does not cost that copy.
Until then it leaves them unchanged. If it is not presenting 2 s after its start and the read has ended, it starts again and waits for its disk.

**Regression.** At first a sink that presented from a player's projection [never returned to its log](slow-read-hides-sink-log.md), so voters with erased disks could not copy it.
Such a sink now starts again too, but only when most voters have asked for the entries for 500 ms, because that interrupts the picture.
A version that did so at the first fetch of any voter [blacked every surface for 2.8 s](lagging-voter-restarts-sink.md), although other voters had the log.

**Rejected.** Loading in the background while the sink fetches the log. Two threads would then build logs in one spill file, and the stored
hard state would have to be merged into a running sink.

**Limit.** A sink without its marker still waits, because its log is then the only bound of its release. So does any node whose
cluster file, key or identity file cannot be read.

**Cost.** If no other node has the log, the stage is dark for at least 2 s and a second read. Such a start loses what a sink with an erased disk loses: the alarm `cue_missed` of earlier cues.

**Tests.** `test_hung_sink_disk.py`, where the sink without its marker is an expected failure.

No fix was tried for the sink without its marker.
