# A sink that cannot send blanks every surface (partly open)

Partly fixed. It was a documented limit.

**Symptom.** The sink receives but cannot send. It releases a cue in progress, no player learns of that, and every record is then a
mismatch. `cuelock replace sink` was refused, because the sink still heard the leader.

**Fix.** `replace` asks the voters whether they hear the sink. `test_one_way_sink.py` shows it. The first version ignored the sink's
own status, and an existing test showed that it replaced a working sink whose only voter did not answer the command. The
sink's status now counts unless every healthy voter has answered.

**Open.** The blank remains until the link is repaired or the sink replaced. The sink cannot withdraw the release, because its report
may have reached a leader. A proof of a working link before each release would only shorten the interval, since the link can fail right
after it; that was not built. `KnownBugRecoveryTest.SinkThatCannotSendKeepsPresenting` shows it.
