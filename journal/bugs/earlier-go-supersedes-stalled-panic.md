# An earlier GO superseded a stalled panic

**Found by.** An independent model tester of the clients, in the [fix for TCP backlogs](tcp-backlog-has-one-time.md).

**Symptom.** A TCP GO, a panic and more input on the GO's connection waited in a stalled voter whose log was not current.
The panic was refused as `superseded`, and the cue played on.

**Cause.** The sort moved the GO before the panic, but it kept the time of the later input. It thus escaped the refusal
of cues that may precede a panic, and then counted as a resumed show.

**Fix.** A backlog with a panic is sorted by the latest times only.

**Cost.** In such a backlog, later input still renews other commands.

**Test.** `BacklogOrderTest.NoCommandIsMovedBeforeAPanic`
