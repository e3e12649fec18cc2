# An MPEG or Ogg stream with a still passage was staged too short

**Found by** an independent model tester of the last repairs. Ogg clips of 600 frames got 51 and 250, and a variable-rate transport stream 360.

**Cause.** The [repair for joined files](joined-stream-has-wrong-length.md) returned these formats to their packet count, and a held picture has no packets.

**Fix.** Their timestamps give the length too. A decoding time that goes back, or forward by over 10 s, starts another part, and the parts add up.

**Failed attempt.** The first version looked for a step back of over 1 s in the presentation times. Reordered frames around a still passage made such steps,
and the tester's variable-rate stream got 850 frames.

The second version dropped the packet count as a minimum. Another model tester joined 100 parts of one frame, whose equal times pass for one part, and got 3 frames.

**Limit.** [Some holds are still lost](long-hold-shortens-mpeg-stream.md), and a hold after the last packet is unknown: the two Ogg clips now get 579 and 581 frames.
`assets.csv` overrides the length.

**Tests.** `TimingProbe.KeepsAStillPassageOfAJoinedTransportStream`, `TakesNoReorderedFrameForAJoin` and `CountsJoinedPartsOfOneFrame`, each seen to fail.
