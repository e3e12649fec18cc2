# A sink without marker and disk reported a shown cue as missed

Left over from [an earlier fix](missed-cue-alarm-after-sink-restart.md) of what a model tester of the operator's tools found.

**Symptom.** A cue ran within 250 ms before the sink lost its marker and disk, or within 1.25 s if the whole rig lost power. The next
sink raised `cue_missed` for it.

**Cause.** The other nodes learned the last presented tick only from their clock probes, and voters store it once a second.

**Fix.** After each tick that has a cue, the sink sends that tick to the voters and to one on-air player. After a power loss of the rig,
a sink whose disk is older than the voters' raises `cue_unverified` instead for the cues of the 1.3 s after their stored tick. `verify` calls those frames
unverified too. Storing the tick at once was rejected, because it adds a sync on every voter to each cue.

**Cost.** One deferred datagram per voter, and one more, for each tick with a cue.

**Regression.** The first version was silent about those cues, so it [hid a real miss](miss-after-power-loss-unreported.md).

**Limit.** A successor cannot know of a tick whose every report was lost with the nodes that had it.

**Tests.** `SinkWithAnEmptyDiskReportsNoCueOfItsLastTick`, `PlayersTellANewSinkOfACueThatWasShownWithoutVoters` and
`MissJustAfterAPowerLossIsReportedAsUnverifiedWithoutTheSinksDisk`.
