# A voter that had stalled and could not receive did not mute for a panic (partly open)

**Found by.** The model that fixed [the other dropped mutes](late-mute-dropped.md).

**Symptom.** A voter receives nothing from the cluster, and a command runs through another one. A panic then waits in
that voter through a stall of over 100 ms. It was refused as `no_quorum`, and the outputs stayed on. By reading, release
91e9335 muted after a stall of under 450 ms.

**Cause.** The voter cannot tell whether the entries that it lacks came before or after the panic, so the sink ignored
its mute if there were any.

**Fix.** The mute carries the frame of the panic, and the sink's `PanicFilter` applies the voter's rule to the released
requests: it ignores the mute only if a panic has run, or playback has started, since then.

**Rejected.** Muting regardless is the older bug, in which [a cut-off voter blacked a resumed show](late-panic-mute.md).

**Cost.** One field in `SinkCommand`.

**Open.** If the sink also restarts after the panic, it still ignores the mute. It may have the later requests only in a
snapshot, which does not tell when they arrived. The expected failure is
`KnownBugCutOffVoterTest.RestartedSinkMutesForAStalledPanic`.

**Tests.** `CutOffVoterTest.StalledPanicMutesABusyRigThroughAVoterThatCannotReceive` and, as controls,
`SinkWithholdsTheLateMuteOfASupersededPanic` and `RestartedSinkWithholdsTheLateMuteOfASupersededPanic`

A fix for the open case would add the three frames of `PanicFilter` to every snapshot. Muting without them brings back the older bug.
No fix was tried.
