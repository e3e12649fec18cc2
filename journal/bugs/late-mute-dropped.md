# A panic's late mute was dropped, and delayed an operator's mute

**Found by.** A model reviewer of the fixes, by reading. The simulator confirmed it.

**Symptom.** A voter that had stalled, and had lost the leader or could not receive, refused a panic and never muted. A
mute behind that panic waited for up to 2 s.

**Cause.** The [fix for late mutes](late-panic-mute.md) waited without limit for a status of the sink and a log with its
release, at the head of the queue of sink commands.

**Fix.** Meanwhile the voter sends the mute on the condition that the sink has released nothing that the voter lacks.
After 500 ms of hearing the sink, it judges by the log that it has. Other commands pass such a mute.

**Failed attempt.** Moving the mute to the end of the queue with its old sequence number, which the sink then ignored.

**Cost.** A voter whose log lags that long can mute a show that has resumed. One that had stalled and could not receive
[did not mute](stalled-panic-without-input-link.md) if any command had run since it last heard the leader.

**Tests.** `CutOffVoterTest.StalledPanicMutesAlthoughTheLogCannotCatchUp`,
`StalledPanicMutesThroughAVoterThatCannotReceive`, `MuteDoesNotWaitBehindTheLateMuteOfAPanic`,
`LateMuteActsAfterAnotherCommandHasPassedIt`
