# A voter without a clock led, and refused every cue

Fixed. Found by an independent model tester of the core, after [a partial fix](slow-link-prevents-clock-lock.md).

**Symptom.** A voter restarted with 18 ms of delay on everything that it received. Once it led, 20 of 20 cues were refused, with no alarm.

**Cause.** A first clock sample had to be accurate to half a frame, and no link gave one.

**Fix.** That bound matters to players. A voter that has had only slower samples for 1 s now accepts one with an error of up to 80 ms, and improves
it later. A handover alone would not have helped a rig with one voter; [a slow leader](leader-with-slow-link.md) needs one too.

**Regression.** The first version also [dated timecode with that clock](inaccurate-clock-dates-timecode.md). Until its first
accurate sample, such a voter now forwards no timecode, as before.

**Cost.** Its `received_frame` has the clock's error, which the status shows as `clock_error_ns`.

**Tests.** `VoterSettlesForSlowRepliesAfterASecondAndImprovesLater` and `PlayerNeverSettlesForSlowReplies`.
