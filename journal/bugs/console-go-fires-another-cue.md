# The console's GO fired a cue that the page did not show, or one that had run

**Found by.** An independent model tester of the console. A model reviewer found the fault of the first fix.

**Symptom.** Two pages that pressed within 90 ms fired two cues.

**Cause.** GO named only the list.

**Fix.** GO has `expected_cue_number`. The leader refuses it as `playhead_moved`, with no alarm, if it would fire
another cue. A console group's copies are matched before that check.

**Rejected.** The first fix sent the cue's number. A page with an outdated status then fired a cue again and moved the
playhead back.

**Cost.** A new field of requests in cue log 4. The guard had [gaps](console-fires-cue-not-shown.md).

**Test.** `test_go_fires_no_cue_if_the_page_shows_an_outdated_playhead`,
`CutOffVoterTest.GoForAnOutdatedPlayheadFiresNothingAndRaisesNoAlarm`
