# `slow_takeover` blames a standby that could not receive (open)

**Found** during the work on the [verifier](../verifier.md). `verify` reports P3 as violated, although the fault was
the network's.

**Cause.** The frame log has only what the sink received. A standby that sends in time but hears nothing leaves
the same records as one that takes over too slowly.

**Why it is open.** No rule on the present recording can separate the two. Each record would have to carry the
last message that its player received, in the protocol and in the frame log. That was not attempted. The
message names both causes. Excusing a standby whose records were already stale before the failure was considered and
rejected: it would also excuse a player that never follows the fence, which is the defect that this check exists for.

A smaller change was examined and not built. The sink asks again for a record that it lacks, and a standby that hears this
sends its record again; the sink could log that copy, which it now discards. But a player that ignores the sink by a defect
sends no copy either, and no recording of 0.1.0 has any, so the check would pass both. The blank ticks that the
violation reports are real in every case.

**Test.** `KnownBugTickChecks.DoesNotBlameAStandbyThatCouldNotReceive`.
