# A voter's host that was off delayed each command by 45 ms
Fixed before its release. **Found by** an independent model tester of the operator's tools. A regression of [the fix for lost replacements](nodes-names-lost-spare.md).

**Symptom.** After any `replace`, one voter's host was off and voter-0's process was down. The medians of `cue` and `panic` were 86 and 83 ms, against 42 and 38 ms.

**Cause.** After the failure of any node, `NodeLocator` waited 50 ms for the voters' hosts. It held the lock that the probe of the next voter needs.

**Fix.** It asks them only about a node that is on a spare. A second model tester then measured medians of 22 to 29 ms.

**Cost.** The wait remains if the failed node is on a spare.

**Test.** None.
