# `go_refused` stayed raised for the dropped copy of a GO that had fired

**Found by** an independent model tester of the clients, in 3 of 10 trials on a loaded host and 0 of 20 on a quiet one.

**Symptom.** The main console's GO fired. The backup's copy waited in a stalled voter and was dropped. That voter reported an unconfirmed GO until the next one.

**Cause.** Only a GO that was new in the voter's log could clear the alarm. After the stall, the protocol thread could fetch the original before the
control thread had read the copy.

**Fix.** The voter looks for a committed GO that the lost one would have matched, at any time at which it may have arrived.
In the first version, [one original excused several lost GOs](one-original-excuses-two-lost-gos.md). The voter now pairs its last 32 with different originals.

**Cost.** Up to 32 searches of the recent GOs for each GO that commits while the alarm stands.

**Tests.** `GroupedGoAlarmTest.CopyOfAGoThatFiredInTheStallRaisesNoAlarm`, `EachLostGoNeedsItsOwnOriginal`, and the controls of that suite.
