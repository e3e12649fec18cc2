# The correction after a gap in DMX restarted a clip after a panic

**Found by** a review of the [DMX input](../video-operation.md#dmx), with four smaller faults.

**Cause.** The leader compared a layer with its channels 0.2 s after a gap, as if the change were new. It had happened at some time in the gap.

**Fix.** The forecast carries the arrival of the last Stop, panic or start of a performance. If that is not before the start of the gap, the correction only stops and
pauses, and logs each clip that it does not start. The gap of a voter that starts while a desk is sending has no start. A layer whose clip began after the stop is
still corrected, so a restart of the only voter loses no change of a playing clip. The correction is dated 0.2 s back, so the leader refuses it if a panic is logged after the forecast.

**Rejected.** Only dating the correction at the gap. The leader orders requests against a panic, but not against a Stop, and a request times out after 1.9 s.

**Cost.** A clip that is selected just after a stop, in a packet that every voter loses, does not start. Nor does one on an empty layer after a restart of the whole rig,
if the log has a stop.

| Other fault | Fix |
| --- | --- |
| The correction never ran while another layer of the universe changed every 200 ms. | Each fixture has its own times. |
| Two equal losses in a row looked like one counter for several universes, so a voter submitted a merged change. | That takes eight equal steps. |
| Art-Net without sequence numbers shows no loss. | Only the leader submits its clips; the others treat every packet as a gap. |
| A restarted voter sent the levels of the desk that it heard first. | It listens for 1.1 s. An Art-Net desk that repeats its channels less often can still be missed. |
| That listening ignored changes, so after a restart of every voter a stop was lost, and a clip did not start if the log had any stop. | Changes in that time are tracked as a gap. |

**Tests.** `UniverseTrackerTest.*`, `SourceSelectorTest.LostPacketOrTimeoutIsAGap` and `test_each_change_fires_once_through_packet_loss_and_a_restarted_voter`.
