# A cue that a lost sink had shown ran again, or was refused

**Found by** the Spin model and `test_old_sink_returns_after_an_election`. It had been documented as a limit.

**Cause.** A sink without its marker reported the release on its disk, and the leader moved or refused every later entry.

**Fix.** The sink reports that its release is unknown. The leader keeps every entry that it or a predecessor may have
offered, [unless its frame is known to have passed without it](kept-cancel-undoes-shown-cue.md). A kept entry whose frame has passed is `unconfirmed`, as is a kept cancel whose target's frame has passed.

**Cost.** A kept cue is in effect even if it was never shown, or if one of its surfaces is dark and never held it. The
reply names that surface, and `verify` warns of a cue that was not shown. Two simulator scenarios that required a refusal
and a deferred anchor were changed. The model's variants `CONFIRM_BY_CUE_INDEX` and `MOVE_DECIDED` violate nothing
under this rule, so they are [checked without it](kept-entry-checks.md).

**The system test.** Its original form required the old sink's frames to equal the final log. That failed in 1 of 10 runs
with the fix, on an `unconfirmed` cue that the old sink had not released. The voters cannot know that, so the test permits
the old sink to lack a suffix of the entries in progress at the cut. It no longer permits any entry to move or be refused,
or the old sink to lack an acknowledged cue whose frame precedes the replacement. No protocol can satisfy the original form: the
run in which the last offer reaches the old sink and the run in which it is lost look equal to the majority, and so have one log.

**Tests.** `UnknownReleaseTest`, and the variant `MOVE_UNKNOWN`.
