# A mute through a voter that could not send to the sink acted only at the repair

Fixed. **Found by** an independent model tester of the core. The last release dropped that mute.

**Symptom.** One voter's datagrams to the sink were dropped. Its mute was `unconfirmed` and had no effect for 8 s. It blacked the show when the link was repaired.

**Cause.** A voter [passed its registers to the other voters](voters-do-not-share-registers.md) only while it did not hear the sink.

**Fix.** It also does so whenever the sink's status has another digest. The answer is still `unconfirmed`.

**Cost.** One deferred message to each other voter for each such status.

**Test.** `DelayedMuteTest.VoterThatOnlyHearsTheSinkMutesThroughTheOthers`.
