# A sink that received no entries was not ready and gave no reason

Fixed. **Found by** an independent model tester of the core.

**Symptom.** While the sink [received no large datagram](large-datagrams-lost.md), the voters raised `sink_unreachable`, but its own status had no alarm.

**Cause.** The stall changed only `ready`.

**Fix.** The sink raises `sink_feed_stalled`, which names the MTU. The voters still report it as unreachable.

**Regression.** At first the alarm [stayed raised after the leader had failed](feed-alarm-outlasts-leader.md).

**Cost.** One more alarm code.

**Tests.** `SinkReportsItsStalledFeedUntilItReceivesTheEntries` and `SinkThatReceivesNoEntryRaisesAnAlarm`.
