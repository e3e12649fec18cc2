# A spare replaced acknowledged cues after a restore from backups

Fixed. **Found by** an independent model tester of the operator's tools. The last release has it too.

**Symptom.** A voter ran on a spare for a night. With the spare off, every other voter and the sink were restored from earlier backups, and 60 new cues were
acknowledged. The spare then returned and was readmitted with the lost night's entries. Once it led, it lacked 11 of the new cues, and a retry ran again.

**Cause.** The cold election after the restore chose the same term as that of the lost night, so different entries had equal positions.

**Fix.** A cold election adds 16 random bits to the next term, except for the first term of a cluster. The spare's entries then conflict, and are replaced.

**Rejected.** A new generation, as after a forced recovery, would also permit the replacement of committed entries after every power loss.

**Limit.** Each term of the lost night is still chosen with a probability of up to 1 in 65,536. The spare also still takes its node back, so follow the steps for a
restore in [the manual](../../docs/operating/failures.md).

**Cost.** Terms jump at a cold start.

**Test.** `RestoredVotersTest`.
