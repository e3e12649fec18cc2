# A new sink lacked an acknowledged mute or restore that a voter had stored

**Found by.** The simulator (seeds 30048479 and 30075494).

**Symptom.** In the first seed, one voter of three missed a restore. The sink and the two others then lost their disks
one after another, and the outputs were muted again. In the second, only one voter and the sink had a mute. The sink was
replaced, its successor started from the other two voters, and the outputs came on.

**Cause.** Registers travelled between voters only through the sink. In both seeds the voters could reach each other
for over 300 ms while no sink ran its clock.

**Fix.** A voter that has had no status from the sink for 150 ms sends its registers to the other voters every 50 ms.
So does one [whose registers the sink lacks](mute-waits-for-one-way-link.md).

**Cost.** Those messages. An unconfirmed mute or restore of a voter that reaches only other voters now acts through
them. A mute needs no quorum, so one that has reached no other voter is [still lost](mute-lost-with-its-two-copies.md) with the sink and its own voter.

**Test.** `RegisterCopyTest.VotersPassOnAMuteWhileTheSinkIsDown`
