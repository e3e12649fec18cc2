# A broadcast GO that passes an equal one makes it a double press (open)

**Found by** reading, and reproduced in the simulator.

**Symptom.** A desk sends two unnumbered GOs, 180 ms apart. One voter receives both, but its messages are delayed; another receives only the second. One cue fires.

**Cause.** The second GO is logged first. The delayed voter's first GO matches it as a copy, so that voter's second GO is an original with the same
received frame, and `GoFilter` refuses it as a double press. It takes a lost datagram and a second fault, such as an election.

**Possible fix.** A copy could match only originals that are at most 100 ms later. A datagram that reached the original's voter late would then fire twice.

**Test.** The expected failure `KnownBugBroadcastCopyTest.GoThatPassesAnEqualGoIsNoDoublePress`.
