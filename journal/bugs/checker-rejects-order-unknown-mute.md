# The mute checker rejected the mute of a stalled panic

**Found by.** The simulator (seed 20042391).

**Symptom.** A panic waited 82 ms in a voter that was paused for 210 ms, and was acknowledged after 86 ms. The outputs
were muted, and `MuteChecker` reported that no command explains it.

**Cause.** The checker assumed that a panic that is acknowledged within 100 ms never mutes. The voter knows only that
the panic arrived during the stall, so its order with a `chase arm` is unknown. It then runs and mutes, as
[documented](../../docs/reference/configuration.md#control-inputs).

**Failed attempt.** Keeping the mute of every executed stale panic as a possible write. An independent review found that
this also covered panics of known order, and excused a mute for the rest of the run.

**Fix.** The checker adds a write only when a voter with a stalled, unanswered panic reports the unknown order. Any later
restore replaces that write.

**Cost.** None.

**Tests.** `OrderUnknownMuteTest.PanicThatIsAcknowledgedAtOnceMutes`,
`CheckerAcceptsItOnlyForAStalledPanicAndUntilARestore`. The checker takes the unknown order from the voter, so
`StalledPanicOfKnownOrderDoesNotMute` checks that claim.
