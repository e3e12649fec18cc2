# One faulty voter mutes for a broadcast panic that ran (open)

**Found by** `RandomBroadcastTest`. In 200 seeds of six faults each, the outputs were muted after 73 faults of a follower: 35 restarts and 38 partitions.

**Symptom.** The panic runs on time. The outputs then stay black, through later GOs, until a restore.

**Cause.** Every voter monitors its own copy. A starting voter, or one without a leader, gets no acknowledgement within 100 ms, and mutes. The sink judges only
a mute that is over 100 ms late. A panic that is sent to two voters has the same effect, but a broadcast reaches every faulty voter.

**Possible fix.** Wait the whole 100 ms for a shared panic, and send its mute conditionally, like a late one. The sink's `PanicFilter` would have to accept a
panic of the previous frame without accepting a GO of that frame. A conditional mute is also withheld after a restart of the sink, so this weakens the mute.

**Tests.** The expected failures `KnownBugBroadcastCopyTest.*DoesNotMuteForAPanicThatRan`.
