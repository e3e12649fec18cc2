# One faulty voter muted for a broadcast panic that ran (partly open)

**Found by** `RandomBroadcastTest`. In 200 seeds of six faults each, the outputs were muted after 73 faults of a follower: 35 restarts and 38 partitions.

**Symptom.** The panic ran on time. The outputs then stayed black, through later GOs, until a restore.

**Cause.** Every voter monitors its own copy. A starting voter, or one without a leader, got no acknowledgement within 100 ms, and muted. The sink judged only
a mute that was over 100 ms late.

**Fix.** A voter waits the whole 100 ms for a broadcast panic, also after a refusal, and marks its mute. The sink ignores that mute if it has released a panic from at
most two frames earlier and no playback since, or if the panic is superseded. The same 200 seeds now have no mute after a follower's fault.

**Rejected.** Sending the mute conditionally, like a late one. A restarted sink withholds that for lack of evidence. The new rule needs evidence to withhold.

**Cost.** The mute of a refused broadcast panic comes up to 100 ms later. A panic that a console sends to each voter separately has no mark, and mutes as before.

**Review.** The marked mute could not pass an unanswered command of its voter, so it waited up to 2 s behind it. A register update would have avoided the sink's judgement, and
its own sequence would have made the sink skip that command. It now passes with sequence 0.

**Open.** The sink knows only the frames of panics. After a panic and a GO, it takes a second panic of the same frame for a copy of the first, and ignores its mute. The other
choice would mute for a desk's macro of a panic and a GO whenever one voter is faulty. A fix needs the datagram's identity and count in the mute.

**Tests.** `BroadcastPanicTest.*`, with one, two and four sinks, `RandomBroadcastTest`, and the expected failure
`KnownBugBroadcastCopyTest.FailedPanicInTheFrameOfAPanicAndAGoMutes`.
