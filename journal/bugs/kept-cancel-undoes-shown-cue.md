# A kept cancel undid a cue that was shown (partly open)

Fixed, unless every record of that frame is lost.

**Found by** an independent model tester of the sequencer, as a regression of [keeping the entries of a lost sink](lost-release.md).
The voters lost the sink, a cancel became `unconfirmed`, its target played, and the sink's host rebooted. The cancel was then
in effect, and the layer emptied with no alarm. A kept panic did the same to scheduled cues.

**Cause.** The leader kept everything that it had offered, because the voters cannot tell whether the sink released it.

**Fix.** The last presented tick already reached the sink's disk, the voters and a player after each cue. It now has the
release at that tick. An entry whose frame had passed without it has missed its cutoff and blocks all later ones, so the
leader reschedules those as usual, and the cancel is `cancel_too_late`. An older tick is weaker evidence, but never wrong.

**Rejected.** Asking every player whether it has heard of the release: one absent or restarted player voids the proof.

**Cost.** Two integers in each clock reply, Raft heartbeat and stored clock bound.

**Open.** If the sink's disk write and its messages about that frame are all lost, no node knows that the cue was shown. A
run in which the sink released the cancel leaves the same state, and refusing the cancel would be wrong there.

**Tests.** `UnknownReleaseTest.UnreleasedCancelDoesNotUndoAShownCue` and the two after it, and `shown_is_final` in the Spin model.
`KnownBugUnknownReleaseTest` has the open case.
