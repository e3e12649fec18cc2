# A delayed datagram of a panic's mute blacked a show that had resumed

Fixed. **Found by** an independent model tester of the core. The last release has it too.

**Symptom.** What one follower sent was delayed by 1 s. A panic went to it and to the leader, and was acknowledged, as was the next cue. Then every output
went black until a restore.

**Cause.** The voter judged [a late mute](late-panic-mute.md) when it sent a copy, and the sink ran that copy whenever it arrived.

**Fix.** Every copy names the panic's frame. The sink drops one that arrives over 100 ms after the mute's time if it has released another panic or a start of playback since.

**Regression.** The first version [withheld the mute after a restart of the sink](panic-mute-withheld-while-levels-change.md).

**Limit.** A mute that passes an unanswered earlier command of the same voter travels as a copy of the registers, which the sink does not judge. That was only read.

**Cost.** None measured.

**Test.** `DelayedMuteTest`.
