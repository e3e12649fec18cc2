# `verify` failed in a regenerated operator directory

**Found by** an independent model tester of the operator's tools. After "Change the rig", `verify` and `report` exited with 2.

**Cause.** The manual said to copy only `versions`, but both commands read the staged files too.

**Fix.** It now says to copy `media` as well. The program is unchanged.

**Test.** None in CI. The tester's control, which copies both, passes.
