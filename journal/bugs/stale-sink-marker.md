# The sink trusted a stale marker

Fixed. Found by independent model testers of the core and of the operator's tools.

**Symptom.** After one night as root or on another host, the clock went back 242 ticks, epochs repeated and cues ran twice.

**Cause.** A marker counted as proof that no sink had run since. It proves that only for one user on one host.

**Fix.** Comparing it with the disk is not enough: on a former host both are equally old. So the sink's clock replies carry its
last presented tick, and voters store that with their next write. A sink discards its marker if its disk has a later release, or
if any node knows of a later tick or era. If no node has kept running, it first
[waits for a witness](marked-sink-waits-for-quorum.md).

**Failed attempt.** Waiting for an election quorum, with each voter's output registers, broke the 250 ms limit in `WarmUpTest`.
The clock replies of a plain majority suffice.

**Cost.** After a restart of the whole rig without a reboot, the stage is dark until most voters, one voter and half of the players, or most players run. Voters whose
own markers are stale count as having lost records, so the clock then skips 5 minutes.

**Tests.** The `StaleStateTest` cases about markers and old hosts. Voters that return to old hosts, with old disks and markers, are
[a separate bug](voter-returns-to-old-host.md).
