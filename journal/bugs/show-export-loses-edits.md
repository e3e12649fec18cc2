# Editing an export lost other edits and the names of groups

**Lost edit.** Of two edited exports, the second load silently discarded the first edit. An export now names its revision, a hash of its text.
The voter that takes a load compares it with the loaded show, and the leader refuses the load if that show has been replaced since.

| Rejected | Reason |
| --- | --- |
| The log index as the revision | Loading an export would change the next export, and a backup could not be recognized. |
| Leaving the file unchanged after a load | A second edit of the same file looks like the edit of another copy. |
| A three-way merge | It needs the earlier shows, and two edits of one cue still conflict. |

**Names.** The log had only resolved surfaces, so the export guessed: a list of every surface became `"all"`, and a group beside another
name was expanded. Each action now stores its names if one is a group. Shows of earlier releases keep the guess. Storing the whole file
would also keep comments, but adds up to 64 MiB to the log for each load.

**`show check`** used the assets of all staged versions. It now also checks the active one.

**Test.** `test_show_export.py`
