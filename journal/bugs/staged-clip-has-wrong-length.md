# Ordinary video files were staged with a wrong length

**Found by** an independent model tester of the operator's tools. A 2 s MP4 that was trimmed without encoding followed on after 5.0 s, a
fragmented 5 s MP4 after 1.0 s, and a 5 s Matroska file of variable rate after 1.2 s.

**Cause.** Staging took the frame count and the nominal rate. The header's count ignores edit lists and later fragments.

**Fix.** If they differ from the duration by over 2 frames, the timestamps of the video packets give the length. Refusing such a file, or
taking the duration itself, was rejected: Matroska has only the container's duration, which may be that of a longer audio stream.

**Regression.** Another model tester found that [two joined 5 s MPEG-TS files then lasted 5 s or an hour](joined-stream-has-wrong-length.md). The timestamps of MPEG and Ogg streams
may be discontinuous, so [their parts add up](joined-stream-omits-still-passages.md).

**Cost.** Such a file is read once more. Staging it again gives another version than 0.1.0 did, so all machines need the same program. A
[truncated MP4](truncated-clip-is-staged.md) is still accepted.

**Test.** `TimingProbe`.
