# The console fired a cue that it did not show, and gave wrong advice after a panic

| Symptom | Cause | Fix |
| --- | --- | --- |
| GO fired any cue for 300 ms after the page's own command. | The page could not know the playhead, so it omitted the guard. | The page predicts and shows its own moves, and always sends the guard. |
| A load that kept the number changed what GO or Go to fired. | The guard named only the number. | `expected_show_index` |
| Back had no guard. | The end of a list has no cue number. | `expected_playhead_index` |
| A renamed list made GO operate the first list. | A fallback. | The operator must select a list. |
| Enter repeated the last clicked button. | A click focuses a button. | It no longer does. |
| After a refused panic, the advice was Restore. | The banner and the alarm did not distinguish the mute of a panic. | Both ask for another panic first. |
| A mute while the sink was down was invisible, so Restore was disabled. | A voter reported the sink's last status. | Without a presenting sink it reports its own register. |
| An older result replaced that of a panic. | Results were shown in the order of arrival. | Only a later command's result replaces one. |

**Rejected.** Taking the guard of a GO from the result of the move before it. After another console's GO, that names a cue which the
page never showed.

**Test.** `RequestGuardTest.*`, `OutputRegisterTest.MuteWhileTheSinkIsDownIsReportedAndCanBeWithdrawn`, and `test_console.py`
