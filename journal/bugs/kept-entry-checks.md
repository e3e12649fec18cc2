# The checks of kept entries and duplicates were too strict or too weak

**Found by** the simulator, in about one of 2,500 seeds, and by an independent model reviewer of the changed checks.

| Check | Fault | Repair |
| --- | --- | --- |
| `HoldChecker` | It rejected a [kept cue](lost-release.md) that a surface held after the release and showed on time. A first repair accepted any hold before the reply, and was undone. | The hold must come by the cue's frame. |
| `verify` | It excused a late kept entry at any tick, and any acknowledged cancel. | Only before a sink's first tick, and no acknowledged cancel whose target's frame was presented. |
| Spin | `history_is_final` ignored every kept or lost entry. | Before the new sink's first frame, a kept cue may be absent and a kept cancel's target present; nothing else. |
| Spin | `CONFIRM_BY_CUE_INDEX` and `MOVE_DECIDED` were deleted, since no released entry moves any more. | They are checked with `KEEP=0`, and three new variants break today's rules. |
| `check_duplicate_gos` | It repeats the product's rule, and trusts the logged frame of a voter's failure. | `PressChecker` adds rules on the consoles' true times and the true faults. |

The first `PressChecker` took the simultaneous retries of two old, unanswered GOs for one press, in 1 of 20,000 seeds. It now dates a
request by its first attempt.

**Tests.** `KeptCueCheckerTest`, `KeptEntryChecks`, `PressCheckerTest` and `spec/cases.txt`.
