# Timecode cues ran 3 frames early through a voter with an inaccurate clock

**Found by** a model tester. A regression of [the clock of a voter with slow links](voter-without-clock-leads.md).

**Cause.** That voter accepts a clock sample with an error of up to 80 ms, and dated its timecode readings with it.

**Fix.** It forwards no timecode until its first accurate sample.

**Cost.** Until then, the source needs a reader on another voter.

**Test.** `ClockFollowerTest.VoterSettlesForSlowRepliesAfterASecondAndImprovesLater` requires that such a clock gives no time for timecode.
