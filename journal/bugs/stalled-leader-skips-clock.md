# A restart without a reboot skipped 5 minutes

Fixed. **Found by** an independent model tester of the core. The last release has it too.

**Symptom.** The only voter stalled with a cue in progress, the sink crashed, and the voter resumed 4 s later. After a restart of every process the clock went
from frame 11 to 18316, past an acknowledged cue.

**Cause.** The leader read the dead sink's last report, and dated its `Outcome` by the time of reading. The log was then over 2 s ahead of the sink's marker, which
the next sink took for a rewound clock.

**Fix.** A voter takes only the release and the term from a report that has waited in its socket for over 500 ms. A running sink sends another at once.

**Rejected.** Dating only the `Outcome` by the arrival. The old report also let the leader stamp cues and a `Reschedule` for 250 ms.

**Limit.** The network can still delay the last report of a dead sink for that long. That was not tried.

**Cost.** If the sink has ended, the results in that report are lost, and its successor decides them.

**Test.** `StalledLeaderTest`.
