# A joined MPEG-TS file was staged with a wrong length
Fixed before its release. **Found by** an independent model tester of the operator's tools. A regression of [the measurement of clips](staged-clip-has-wrong-length.md).

**Symptom.** Two 5 s files that were joined with `cat` got 300 frames, not 600. If the second was recorded an hour later, they got 216,296. There was no warning.

**Cause.** The span from the lowest timestamp to the highest replaced the correct count of packets, although such timestamps may be discontinuous.

**Fix.** In an MPEG or Ogg stream, a jump of the timestamps starts another part, and the parts add up.

**Failed attempt.** Keeping the count of packets for those formats [omitted still passages](joined-stream-omits-still-passages.md).

**Cost.** A gap of over 10 s without a packet counts as a join.

**Test.** `TimingProbe.CountsThePacketsOfAJoinedTransportStream`.
