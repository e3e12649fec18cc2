# Later input renewed a TCP command in a short stall (partly a limit)

**Found by.** The model that [sorted stalled backlogs](stalled-connections-reordered.md).

**Symptom.** A voter stalled for under 450 ms. GO arrived on one connection, Stop on another, and then more input on the
first. The GO ran after the Stop. By reading, an older TCP fader value replaced a newer one in the same way.

**Cause.** The kernel gives a TCP backlog only the time of its last byte, and the sort used it for every command.

**Fix.** Each message records whether input precedes and follows it in its backlog. Only the last keeps that time. The
first follows the order in which the sockets became readable, which is that of their first bytes. Where neither
decides, a request that starts playback takes the earliest possible time and any other the latest.

**Rejected.** Refusing every command of unknown order would refuse cues in every short stall.

**Cost.** No fix can recover the order of a command that has input on both sides. A GO that really followed a Stop on
another connection ran before it without a report, so a start whose order with a Stop or a pause is unknown is now refused.
That first applied to any delay of 5 ms and to any Stop cue, so a GO could be refused without a fault. It now needs a detected stall.
A datagram counted as the first of its socket, so beside UDP faders a GO ran after a later Stop. It now records whether another preceded it.

The first version also moved a GO before [a datagram](stalled-go-passes-datagram.md) and
[a panic](earlier-go-supersedes-stalled-panic.md).

**Rejected for fader values.** Dropping a value with input behind it if another socket has one that may be later. That only swaps which of two histories is wrong, and
picks the more common one: when a desk writes several faders at once, all but the last have input behind them and are as new as that one. It also applied after any delay of 5 ms.

**Limit.** An older TCP fader value can still replace a level that was set later in the stall. Dating a value with input
behind it at the start of the stall was undone, because [an accepted, newer value then
lost to an earlier `level` cue](stalled-tcp-fader-value-lost.md). The time of such a value cannot be known. The expected failure
is `KnownBugBacklogTest.LaterInputDoesNotRenewAFaderValue`.

In a longer stall, a mute with input behind it [wins over a restore](../output-registers.md) that may have followed it, and raises an alarm.

**Tests.** `BacklogOrderTest.*`, `LevelBacklogTest.*`, `test_later_input_does_not_renew_a_command_in_a_short_stall`

**Why no fix exists.** A value arrives by TCP, a `level` cue on another connection, and more input behind the value. The value's socket may have become
readable through earlier input, or the cue may have gone to another voter. The kernel then keeps the same bytes and the same last timestamp whether the value came before
or after the cue, and the two histories need opposite levels. The same holds for a GO between other input and a Stop. Only a time from the sender would decide it.
