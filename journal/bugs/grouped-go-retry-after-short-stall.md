# A stall of under 1 s made a grouped GO fire two cues

**Found by** an independent model tester of the clients, in 4 of 4 runs.

**Symptom.** The main console's voter stalled for 0.6 or 0.9 s, and the backup's GO fired. The resumed voter answered `unconfirmed`, and the retry fired the
next cue, with no alarm. Stalls of 0.3 and 1.5 s fired one.

**Cause.** A voter drops its backlog after 450 ms, but the [longer window for retries](grouped-go-retry.md) needed an outage of 1 s.

**Fix.** It needs 350 ms.

**Cost.** Shorter stalls now have that window's cost too: a console's own command is refused once if it equals an uncopied one from the start of the stall.

**Test.** `ConsoleGroupTest.RetryAfterAStallThatDropsTheVotersBacklogIsADuplicate`.
