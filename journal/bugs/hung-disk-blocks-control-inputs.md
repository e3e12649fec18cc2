# A hung disk blocked a voter's control inputs

**Found by.** An independent model tester of the core.

**Symptom.** While reads of `versions/` hung on a voter, one cue with an unknown asset stopped all its inputs, including
panic and mute. By reading, so did a show load, a show export and a media activation.

**Cause.** `ControlHub::reload_media_names` read the disk on the control thread.

**Fix.** `MediaNameReader` reads on another thread of the same priority, and the control thread waits for it for up to
80 ms. A later result is merged when it comes, and until then no request waits. The timeout is 16 waits of 5 ms, so that
a stall of the host does not end it. A show that fails to parse meanwhile gets 503 `manifest_missing`.

**Rejected.** Without any wait, every later request of that client would have to queue behind the lookup, in each
protocol.

**Cost.** One thread per voter. A hang delays all inputs once by 80 ms. While a read takes longer than that, a request
for the version being read is refused, and an OSC client does not retry.

**Tests.** `test_mute_acts_while_the_lookup_of_an_asset_hangs`,
`MediaNameReader.DeliversTheResultOfAHungReadLaterAndReadsAgain`
