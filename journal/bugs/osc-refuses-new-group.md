# A lagging voter ignored an OSC command for a new group

**Found by.** The model that fixed [the same fault for HTTP](outdated-voter-refuses-new-group.md).

**Symptom.** A voter that had not learned of an acknowledged load answered that no surface or group matches. Nothing
ran.

**Cause.** OSC addresses were matched only against the voter's own show.

**Fix.** The voter holds such a packet until a majority has confirmed its show, and translates it again. Without a
majority it answers `no_quorum`.

**Rejected.** Holding the commands behind it would let a typing error delay a GO or a panic. They pass instead, and the
held packet is then refused as `superseded`, so that it never runs out of order.

**Cost.** The reply to a typing error in a surface name takes one round trip between the voters. The first version
[let a held fader value replace a newer one](held-fader-replaces-newer.md).

**Tests.** `NewGroupTest.*`, `test_osc_does_not_call_a_new_group_unknown`
