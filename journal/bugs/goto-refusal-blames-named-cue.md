# A refused Go to blamed the wrong cue
Fixed before its release. **Found by** an independent model tester of the clients, in the [refusal for missing assets](goto-skips-missing-asset.md).

**Symptom.** `cuelock goto 3` said that cue 3 needs an asset and must be corrected, although only cue 2 plays it.

**Cause.** The message was that of a GO, and names the cue that the command selected.

**Fix.** It adds that for Go to and Back an earlier cue may play the asset.

**Cost.** It still does not name that cue. The command's warning after it does.

**Test.** None. A second model tester confirmed the text.
