# An MPEG stream that holds a picture without packets was staged too short

**Found by** an independent model tester of [the fix for still passages](joined-stream-omits-still-passages.md). Release 91e9335 stages the same files too short.

| File | Frames | Cause |
| --- | --- | --- |
| A transport stream with a slide every 12 or 15 s | 257 to 2,840 of 7,200 | A step of over 10 s counts as a join. |
| A program stream with small frames and a 5 s hold | 240 of 540 | Pictures that share a packet have no timestamp, which ends the measurement. |
| Two joined parts, each half still | 600 of 1,200 | The packet count happens to equal the reported duration, so nothing is measured. |

**Fix.** [Every file is measured](truncated-clip-is-staged.md), and a packet without timestamps follows its predecessor. The first file has the same
timestamps as a join, and counting every step made [a joined file last an hour](joined-stream-has-wrong-length.md). The limit is now 10 minutes.

**Test.** `TimingProbe.KeepsHoldsOfFifteenSecondsInATransportStream`, `OmitsTheHourBetweenTwoJoinedRecordings`
