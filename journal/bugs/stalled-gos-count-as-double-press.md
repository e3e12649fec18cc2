# Two GOs in a short stall of one stream fire one cue (limit)

**Found by** an independent model tester of the clients, in 3 of 3 runs.

**Symptom.** A console sent two GOs by TCP, 300 ms apart, while its voter stalled for 380 ms. One cue fired, and there was no alarm.

**Cause.** Both have [the time of the backlog's last byte](tcp-backlog-has-one-time.md), so the second counts as a double press.

**Change.** If the stall may hide over 100 ms between them, the refusal is ambiguous, and `go_ambiguous` names the cue. The GO still does not fire.

**Why no fix exists.** A real double press at the end of the stall gives the voter the same bytes and the same timestamp, and must fire one cue.
An operator can repeat a GO, but cannot take one back. GOs with cue numbers are not affected.

**Tests.** `StalledDoublePressTest.IsAmbiguousIfTheGosMayBeOver100MsApart`, and the expected failure `KnownBugStalledDoublePressTest`.
