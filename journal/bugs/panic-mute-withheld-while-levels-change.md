# A refused panic did not mute a restarted sink while a fader moved

Fixed before its release. **Found by** an independent model tester of the core. A regression of [the fix for delayed mutes](delayed-panic-mute-blacks-show.md).

**Symptom.** A follower's datagrams to the sink took 70 to 150 ms. The sink crashed, a panic on that follower was refused, and the sink restarted. The outputs stayed on.

**Cause.** Each late copy named the release that its voter knew, and a level was released during each flight. The sink then judged the copy as for a voter without the
log, for which a restart since the panic is reason enough to withhold it.

**Fix.** For a copy that its voter has judged, only the panics and playback that the sink has seen count.

**Cost.** A restarted sink does not see the requests in its snapshot, so they stop no delayed copy.

**Test.** `DelayedMuteTest.MuteOfARefusedPanicActsOnARestartedSinkWhileLevelsChange`.
