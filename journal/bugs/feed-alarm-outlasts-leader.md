# `sink_feed_stalled` stayed raised without a leader
Fixed before its release. **Found by** an independent model tester of the core, in one run. A regression of [that alarm's addition](stalled-sink-raises-no-alarm.md).

**Symptom.** Large datagrams to the sink were lost for 0.4 s, and every voter crashed meanwhile. With an intact link, the sink blamed the MTU until a leader returned.

**Cause.** `FeedMonitor` keeps the start of a stall while the leader is unreachable.

**Fix.** The status reports the stall only while the sink hears a leader.

**Cost.** None known.

**Test.** `LargeDatagramTest.SinkWithoutALeaderReportsNoStalledFeed`.
