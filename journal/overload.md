# Behaviour past the limit

## Problem

One console sent 100,000 cues per second. On 8 cores the quiet console's p99 became 1.2 s, with 229
defective ticks and 11 elections. On 32 cores it was no better, so it was not a lack of processors.

A trace showed a stable failure. The commit index stood still for 200 ms while the leader stamped a new
batch every 4 ms. Each batch woke the players, whose real-time priority starved the kernel worker that
the sync needed. The missed cutoffs then rescheduled 8,000 cues at once.

## Changes

| Step | Quiet console, p99 | Defective ticks | Elections |
| --- | --- | --- | --- |
| A rate limit alone, 8 cores | 1,184 ms | 229 | 11 |
| At most two batches in flight, a core for the disks, and a pool that stops filling while decisions take over 8 ms; 8 cores | 218 ms | 18 | 0 |
| The same, and the sink confirms a release's cues together; 32 cores | 14 to 55 ms | 0 | 0 |

Each row is one run of 1 to 3 s per phase. The three changes of the second row were not measured apart.

## One limit for five voters

A limit per voter multiplies by five, and one at the leader refuses only after the work of forwarding.
But every voter sees the log grow. Each charges its own copy of one pool with that growth, which gives a
limit for the rig with no message. A small allowance per console keeps a flood from locking out the rest.

The control thread first had a second mechanism, a window of 2,048 cues per console. It queued a flood for
500 ms before refusing it. It is gone: only the rest of one array waits, in the voter, where the simulator
covers it.
