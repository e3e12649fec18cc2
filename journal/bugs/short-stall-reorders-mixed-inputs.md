# In a stall of under 80 ms, TCP input and other input run socket by socket (partly open)

**Found by** an independent model tester's random fader values. After [the fix for datagrams](two-udp-ports-reordered.md), 5 of 30 trials still ended
on an older value, all in stalls of 30 or 60 ms with HTTP or OSC TCP among the inputs. By reading, commands are reordered in the same way.

**Cause.** A voter detects only stalls of over 80 ms, and only then marks the TCP messages whose time later input has renewed. Sorting without those marks
would move the first command of a connection behind later ones.

Another model tester showed the same cause with UDP alone, in 8 of 8 runs: outside a detected stall a port is read for only 32 datagrams at a time. A GO behind
40 fader values then ran after a later Stop on another port. Reading on would let a flood on one port delay the others.

**Fix.** Every TCP message has those marks, and a batch with input that is over 5 ms old is sorted.

A port whose first datagram is over 5 ms old is read for up to 64 KiB or 1,024 datagrams. If that does not reach the end of its backlog, the port returns to 32 until it has been empty, so a
flood delays the others once.

The first version counted only datagrams. A TCP client timed `/thump` beside eight bursts of 1,000 datagrams. The table has the eighth longest time in ms, as the range of
four alternating runs on a loaded machine. With one fader value per datagram, no request took over 7 ms with either new limit.

| Limit of one turn | Bundles of 200 fader values, 8 KB |
| --- | --- |
| 32 datagrams, as before | 35 to 168 |
| 1,024 datagrams | 110 to 358 |
| Also 64 KiB | 24 to 116 |

**Open.** The sort covers one turn of the event loop, so not what follows those datagrams or the first read of a connection.

**Limit.** MIDI has no time at all. A message from the start of a stall and one from its end give the reader the same bytes, and a stall that is shorter than the
reader's polling interval looks like silence.

**Tests.** `ShortStallTest.*`, `BacklogOrderTest.*` without a detected stall, `DatagramBacklogTest`, and the expected failure
`KnownBugBacklogTest.InputOfALaterTurnPrecedesALaterOneOfAnotherSocket`.
