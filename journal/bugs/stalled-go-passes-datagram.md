# A stalled TCP GO ran before an earlier UDP command

**Found by.** An independent model tester of the clients, in the [fix for TCP backlogs](tcp-backlog-has-one-time.md).

**Symptom.** In a stall of 300 ms, a UDP Stop arrived, then a TCP GO with other input behind it. The Stop ran last.

**Cause.** The sort moved the GO to its earliest time, and took only streams as evidence for that time.

**Fix.** A datagram that was read before the GO's connection bounds it too.

**Cost.** If other datagrams made that socket readable first, the order is unknown, and the GO may follow a later Stop.

**Test.** `BacklogOrderTest.CommandFollowsADatagramThatWasReadEarlier`
