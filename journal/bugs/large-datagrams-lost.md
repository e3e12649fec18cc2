# A link that lost only large datagrams blocked every cue

Fixed. Found by an independent model tester of the core.

**Symptom.** The leader's datagrams over 1,000 bytes were dropped, as by a wrong MTU. After one burst every cue was `unconfirmed`, with `ready`,
`redundant` and no alarm. A follower that could not receive them counted as healthy.

**Cause.** Health and the live quorum needed only replies, and the followers answered every heartbeat.

**Fix.** A follower that replies for 2 s without receiving any entry that it lacks is unhealthy, and does not count for the live quorum. A leader
without that quorum steps down.

**Cost.** An entry that takes over 2 s to reach a majority causes an election. The faulty voter may lead again, and then blocks cues for another 2 s.

**The sink.** If it could not receive large datagrams, cues were refused as `too_late` while the status said `ready`. Now a sink that hears the leader
for 2 s without receiving any entry that it lacks tells the voters that it is not presenting. They raise `sink_unreachable` and refuse cues as
`sink_unavailable`, and no node reports `ready`. Playback continues, and the sink [raises `sink_feed_stalled`](stalled-sink-raises-no-alarm.md). Cues resume when the link is repaired.

**Tests.** `LargeDatagramTest`.
