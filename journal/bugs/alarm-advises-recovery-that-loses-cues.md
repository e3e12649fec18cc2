# The alarms advised a forced recovery that would lose cues

Fixed. **Found by** an independent model tester of the core.

**Symptom.** While the voters [waited for the sink's unreadable log](unreadable-sink-log-counts-as-empty.md), `no_quorum` advised `cuelock recover`, and
`cue_log_failing` advised a restart of the sink only after the show. The first loses the cues that only the sink has, and the second is the remedy.

**Cause.** Both messages were older than that wait.

**Fix.** While the sink's log is failing, a recovering voter without a leader warns of `cuelock recover`. It advises a restart of the sink now, and so does a sink
with neither a leader nor a picture. That advice depends on a read error in the sink's log: after a write error, its process may have the only copy of some entries.

A sink that presents from its players [still advised waiting](presenting-sink-advises-waiting.md).

**Cost.** None.

**Test.** `SinkAlarmsTest`.
