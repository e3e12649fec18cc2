# In a stall of under 80 ms, TCP input and other input run socket by socket (partly open)

**Found by** an independent model tester's random fader values. After [the fix for datagrams](two-udp-ports-reordered.md), 5 of 30 trials still ended
on an older value, all in stalls of 30 or 60 ms with HTTP or OSC TCP among the inputs. By reading, commands are reordered in the same way.

**Cause.** A voter detects only stalls of over 80 ms, and only then marks the TCP messages whose time later input has renewed. Sorting without those marks
would move the first command of a connection behind later ones.

Another model tester showed the same cause with UDP alone, in 8 of 8 runs: outside a detected stall a port is read for only 32 datagrams at a time. A GO behind
40 fader values then ran after a later Stop on another port. Reading on would let a flood on one port delay the others.

**Fix.** Every TCP message has those marks, and a batch with input that is over 5 ms old is sorted.

**Open.** The sort covers one turn of the event loop, so not what follows a socket's first 32 datagrams or its first read. MIDI has no time at all.

**Tests.** `ShortStallTest.*`, `BacklogOrderTest.*` without a detected stall, and the expected failure
`KnownBugBacklogTest.DatagramOfALaterTurnPrecedesALaterOneOfAnotherPort`.
