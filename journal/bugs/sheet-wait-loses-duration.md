# An imported Wait cue lost its duration

**Found.** By an independent model tester of the operator's tools, in 2 of 2 runs. It was a regression from accepting
cues of other departments. A Wait or Audio row with an auto-follow fired the next cue at once.

**Cause.** The import dropped the row's action and duration, but kept its continuation.

**Fix.** Such a row is refused with its position, unless it is a memo or its cue also has a video action. Any other
duration on a row of another department is reported as ignored. So a Wait row with an auto-continue, or without a cue
number, still imports without its wait; write that as a post-wait.

**Test.** `SheetConventionsTest.RefusesAnAutoFollowOfACueThatIsNotPlayed`.
