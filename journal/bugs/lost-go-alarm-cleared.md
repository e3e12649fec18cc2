# An earlier GO cleared the alarm of a lost one

**Found by.** An independent model tester of the clients.

**Symptom.** A cut-off voter refused an OSC GO and raised `go_refused`. On its return it learned of a GO from 2 s
before, and dropped the alarm.

**Cause.** It took any GO that was new in its log for a later one.

**Fix.** It compares the frames of arrival. For a console in a group, a GO up to 500 ms earlier counts too: that is the
backup's copy, and an alarm would make the operator fire a second cue.

**Cost.** For a grouped console, an unrelated GO in those 500 ms also cleared the alarm, until [a later fix](unrelated-go-clears-grouped-alarm.md).

**Tests.** `CutOffVoterTest.OnlyALaterGoEndsTheAlarmOfALostOne`, `EarlierCopyOfABackupConsoleEndsTheAlarm`
