# A joined MPEG-TS file was staged with a wrong length
Fixed before its release. **Found by** an independent model tester of the operator's tools. A regression of [the measurement of clips](staged-clip-has-wrong-length.md).

**Symptom.** Two 5 s files that were joined with `cat` got 300 frames, not 600. If the second was recorded an hour later, they got 216,296. There was no warning.

**Cause.** The span from the lowest timestamp to the highest replaced the correct count of packets, although such timestamps may be discontinuous.

**Fix.** That span no longer gives the length of an MPEG or Ogg stream. [The page of that measurement](staged-clip-has-wrong-length.md) has the present rule and its cost.

**Test.** `TimingProbe.CountsThePacketsOfAJoinedTransportStream`.
