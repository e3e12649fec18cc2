# A held OSC fader value replaced a newer one

**Found by.** An independent model tester of the clients, in the [fix for new groups](osc-refuses-new-group.md).

**Symptom.** A voter that lacked a show load got 0.1 for a new group, then 0.9 for `all`. The level ended at 0.1.

**Cause.** Only requests counted as having passed a held packet, and fader values are no requests.

**Fix.** Fader values count too.

**Cost.** While any fader moves on that voter, a held command is usually refused as `superseded`.

**Test.** `NewGroupTest.FaderValueDoesNotReplaceALaterOne`
