# A restart of the sink lost the last cues after every voter had lost its disk (partly open)

Fixed while the sink's disk works. **Found by** an independent model reviewer who listed the exceptions to the promises.

**Symptom.** A cue is acknowledged, and every process is killed within that tick. The voters return with empty disks. The sink's marker has
the release, but no node has its entries, so only a forced recovery without that cue elects a leader.

**Cause.** The sink stored released entries at its next tick, and reported their results at once.

**Fix.** It starts the write right after it has announced a release, and reports the results once that write has completed. The release itself, and so
the cue's frame, does not wait.

**Limit.** The sink's disk must not be able to block the show, so a result waits at most 20 ms. It does not wait while that disk is failing, or while the
sink stores a long backlog. A cue is then on the voters' disks alone, and if all of those are lost, only the sink's process has it. The `Outcome` is
[still lost](answers-lost-with-every-voter-disk.md), so a retry of the cue may be `unconfirmed`, although it is in effect.

A show load, a service change and a refusal are answered once they are released, and do not wait for that sync. So they are lost if the sink also
stops within it. A simulated scenario shows this. No fix was tried.

**Cost.** An acknowledgement waits for up to two syncs of the sink's disk, and under load the sink syncs once per release instead of once per tick.
In three alternating runs at 48 surfaces on a quiet host, the median acknowledgement of one cue took 2.8 to 2.9 ms before and 3.1 to 3.3 ms after, and
that of 200 separate requests 7.2 to 7.6 and 7.8 to 8.1 ms. The later build has other fixes too.

**Tests.** `SinkCopyTest`. `KnownBugSinkCopyTest` shows the limit.
