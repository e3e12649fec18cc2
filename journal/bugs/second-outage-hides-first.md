# A grouped GO fired two cues across two outages

**Found by** an independent model tester of the clients, in 2 of 2 runs. [The fix for one outage](grouped-go-retry-after-outage.md) had missed this case.

**Symptom.** The voters' network was down for 750 ms, up for 300 ms and down for 500 ms. The backup's copy got `no_quorum`, and its retry fired the next cue 2.4 s after
the first, with no alarm.

**Cause.** A voter kept only the start of its last outage, and the original was not within 500 ms of that.

**Fix.** It keeps every start of the last 10 s.

**Cost.** One search of the recent GOs for each of those starts.

**Test.** `GroupedRetryTest.RetryAfterASecondOutageIsADuplicate`.
