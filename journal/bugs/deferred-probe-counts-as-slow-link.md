# A leader handed over without a fault at 24 fps
Fixed before its release. **Found by** the simulator, in 2 of 80,000 shows. A regression of [the handover for a slow link](leader-with-slow-link.md).

**Cause.** The round trip of a clock probe included the time for which the sink holds a deferred one.

**Fix.** That time no longer counts. The first tests of the handover had passed only because of it, and now use a fixed delay.

**Cost.** None known.

**Test.** `RoundTripMonitorTest.TimeInTheSinkIsNoDelayOfTheLink`.
