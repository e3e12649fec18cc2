# An unconfirmed mute was dropped by a voter without the show time

**Found by.** Independent model testers of the core and the clients.

**Symptom.** A voter restarted while it was cut off, or while the sink was down. A mute through it was `unconfirmed` and
never acted.

**Cause.** A command without a version was discarded at its timeout.

**Fix.** The voter keeps the mute's arrival, and writes it once it has the show time. A later restore through it ends
that.

**Cost.** The mute is only in memory. A restore or drain without a version needed [a later fix](clockless-voter-drops-restore.md).

**Test.** `CutOffVoterTest.UnconfirmedMuteOfAVoterWithoutTheShowTimeActsLater`
