# Later input renewed a TCP command in a short stall

**Found by.** The model that [sorted stalled backlogs](stalled-connections-reordered.md).

**Symptom.** A voter stalled for under 450 ms. GO arrived on one connection, Stop on another, and then more input on the
first. The GO ran after the Stop. By reading, an older TCP fader value replaced a newer one in the same way.

**Cause.** The kernel gives a TCP backlog only the time of its last byte, and the sort used it for every command.

**Fix.** Each message records whether input precedes and follows it in its backlog. Only the last keeps that time. The
first follows the order in which the sockets became readable, which is that of their first bytes. Where neither
decides, a request that starts playback takes the earliest possible time and any other the latest. A fader value with
input behind it counts from the start of the stall, as one from MIDI does.

**Rejected.** Refusing every command of unknown order would refuse cues in every short stall.

**Cost.** No fix can recover the order of a command that has input on both sides. A GO that really followed a Stop on
another connection can then run before it, and a fader value can lose to an older one that was set during the stall.

The first version also moved a GO before [a datagram](stalled-go-passes-datagram.md) and
[a panic](earlier-go-supersedes-stalled-panic.md).

**Tests.** `BacklogOrderTest.*`, `BacklogLevelTest.*`, `test_later_input_does_not_renew_a_command_in_a_short_stall`
