# An unreadable log of the sink counted as an empty one

Fixed. **Found by** an independent model tester of the core.

**Symptom.** After a reboot, the only voter's log had one damaged byte, and the sink's first read of its own log failed. The voter elected itself with
its prefix, 40 of 50 acknowledged cues were gone, and a retry ran again. The next start of the sink replaced its intact log.

**Cause.** A sink without its marker and with a read error reports release 0, like one with an empty disk. The voter took that as the permission for a
unanimous election.

**Fix.** If a majority of the voters has lost records, there is no election while the sink reports a failing cue log and no release. A restart of the
sink with a readable disk ends that, and so does `cuelock recover --force`.

**Cost.** In that state the rig waits for the operator, even if the sink's disk is really empty and only full.

**Test.** `UnreadableSinkLogTest`.
