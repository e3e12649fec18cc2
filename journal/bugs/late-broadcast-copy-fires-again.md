# A broadcast that reaches one host over 500 ms late runs again (open)

**Found by** reading, and reproduced in the simulator.

**Symptom.** One voter receives an unnumbered GO 700 ms after the others. Two cues fire, without an alarm.

**Cause.** Copies match by the kernel's receive time. That is correct for a stalled process, but not for a datagram that waits outside the kernel, such as
in the queue of a paused virtual machine. The copy then equals a second press that the other voters have missed.

**Possible fix.** A voter that detects a stall of its whole host could drop the shared datagrams of that backlog. It would lose those that only it has received.

**Test.** The expected failure `KnownBugBroadcastCopyTest.CopyThatReachesItsHost700MsLateDoesNotFire`.
