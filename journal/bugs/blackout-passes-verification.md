# A blackout passed `verify` and `report`

**Symptom.** With the stage black for 19 of 28 s, the page said "Verification passed". An 18.4 s blackout read "at least
6.4 s". P1 was `held` beside a list of missed, acknowledged cues.

**Cause.** The verdict counted only violated checks. An outage was a gap in the recording, and the mute after a restart was an
ordinary mute. A separate rule in the file reader marked some outages as an incomplete recording.

**Fix.** `BlackoutTracker` joins every cause of a black stage into one interval, and replaces that rule. The result has a third
value, `INTERRUPTED`, and P1 a fourth, `MISSED`. Cues under the mute of a restart are missed.

**Rejected.** Exit status 1 by default. The promises permit a blank surface without a sink or a player, and scripts use the
status to tell a wrong frame from an injected fault. `--strict` fails on a blackout.

**Test.** `Blackouts.*`, `ReportPage.BlackoutDoesNotPass`, `test_each_missed_cue_is_reported_with_its_cause`
