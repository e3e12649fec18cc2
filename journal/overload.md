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

## A window of actions: the first attempt

**Problem.** The pool counts requests, so one permitted array of 3,000 cues with 48 actions waits whole at the leader, ahead of other
consoles and of panics. In [fair-queue.patch](experiments/fair-queue.patch) each voter forwards 2,048 unanswered actions and queues the rest per
console. A window adapts to the rig's speed, which a rate of actions would not.

`cuelock bench wide_arrays --bursts 2`, three alternating runs on 8 cores of a busy host. Steal was under 0.25 s per run, summed over 32 cores,
but 1.6 s and 10 s in the second pair.

| | Other cues on time | Their worst, frames | The panics' worst, frames | Acknowledged of 6,000 |
| --- | --- | --- | --- | --- |
| 394066a | 54%, 45%, 57% | 21.2, 24.3, 18.6 | 20.7, 21.8, 16.7 | All |
| The bounded cue path, one run | 51% | 21.5 | 19.7 | All |
| That, with the window's first version | 100% each | 3.0 each | 2.8, 3.0, 2.8 | 5,924, 5,924, 6,000 |

No run had an election or a defect. The cause of the 76 missing acknowledgements was not examined.

**The obstacle: a panic on another voter passes the queue.** The leader cancels only a play that arrived over a frame before the panic.
Without the window, an array from the panic's own frame is ahead of the panic in the log. With it, most of the array follows.

| Option | Result in the simulator, with an array of 1,500 cues |
| --- | --- |
| First version: a voter that sees a panic in the log refuses its queue as `superseded`, up to the frame after the panic's. The leader cancels a formerly queued play on the panic's own frame. | No play follows the panic. But the retry of an acknowledged cue is refused, and the system tests' checker permits neither refusal: `superseded` needs a panic on the same voter, and `cancelled_by_panic` over a frame. |
| The patch: only the existing rules | No such refusal, but 1,371 plays that were sent 10 ms before the panic run after it. The leader cancels no immediate fade at all. |
| Not built: the leader makes a panic a barrier for each voter's queue, with a logged and documented refusal | It changes the promise about panics, and so the checker. |

**Also open.** The first two have a failing test in the patch, as the plays after a panic do.

- A burst of 200 cues with 48 actions needs five windows, so five round trips. With 10 ms more on the leader's link, its last cue is 4 frames
  late; without the window it is on time. The window should open on the log entry, or grow with the round trip.
- A queued cue counts against the pool by its actions. After 1,500 such cues, the console's next one is `overloaded`, below the documented 4,096.
- Each console name with nothing unanswered passes the window, so thousands of names bypass it. The patch's
  `PanicPassesTheLimitOfUndecidedCues` relies on that to fill the leader, and no longer covers a single console.
- The patch's `GatewayOverloadTest` checks the same totals, but no test checks the size of the window.

One console's array kept its order through an election. The system tests have not run with the patch.

## The window that was adopted

| Obstacle above | Answer |
| --- | --- |
| A burst needed five round trips. | The voter sees a whole array in one step. Up to 10,000 unreleased actions per console leave at once, as before; only larger input gets the window. |
| Queued cues were `overloaded`. | The queue follows the rate limit, and counts there as it would at the leader. |
| Thousands of names passed the window. | All consoles together have 20,000 actions outside it. |
| The answer is a tick late in a dense stream. | The window opens at the release. |
| Plays ran after a panic that came 10 ms later. | [The head of the backlog](#a-panic-and-a-backlog) orders the two. |
| A panic refused a retry. | A request whose id is in the log gets its answer from there. |

A queued cue is stamped a full lead after the present frame. So, like a cue of that frame, it waits for the previous frame's requests, which it would otherwise defer.

`wide_arrays` with the version that compared clocks, alternating on an idle virtual machine with 32 cores. A third run of the last row is omitted: it had 65 s of host stalls.

| Loopback | Other cues on time | Their worst, frames | The panics' worst, frames | Array cues acknowledged |
| --- | --- | --- | --- | --- |
| Before, six runs | 43 to 48% | 17.7 to 22.5 | 11.6 to 20.3 | All |
| The window, three runs | 98 to 99% | 3.8 to 4.0 | 2.7 | All |
| And the body is encoded off the control thread, two runs | 100% | 3.0 | 2.6, 2.9 | All |

None of these runs had an election or a defect. The late cues of the second row were all on the array's voter.

**The size.** That table is for a window of 2,048, which on the slow network was too small for the array to finish. The loopback figures were not
measured again. With probes for 1.5 s and the panic after 0.7 s, three alternating runs on the slow network:

| Window | Acknowledged of 6,000 | Other cues on time | Their worst, frames | Panics on time, of 6 |
| --- | --- | --- | --- | --- |
| 2,048 | 4,633 to 4,755 | 92 to 93% | 4.1 | 5 |
| 3,584, chosen | All | 93 to 95% | 4.0 | 5 |

Without a window, and with the shorter probes, the worst cue there took 42 to 49 frames. The cause of the remaining frame of delay was not examined.

The final version was measured only in the simulator: `HeavyTrafficTest`, 48 surfaces on the slow network, 100 cues/s on all voters beside 3,000 plays of 48 actions.

| | Other cues on time | Their worst, ms | Deferral of a panic after 50 ms, frames | The array's last answer, ms |
| --- | --- | --- | --- | --- |
| No window, one seed | 7% | 538 | 30 | 536 |
| The window, five seeds | 100% in four, 97% in one | 53 | 0 | 701 to 735 |

No run had an election. So the array itself takes a third longer.

## A panic and a backlog

Without a window, an array and a panic are logged in the order in which they reach the leader. A window must give the same picture.

| Rule | Result |
| --- | --- |
| The panic logs its arrival time, and the leader compares that of each queued request | With one clock 4 ms ahead, 525 of 600 cues ran after a later panic, or all 300 were cancelled by an earlier one. If the array and the panic went to two voters, the later copy of the array seemed to follow the panic, and 150 cues ran. |
| Log the ids of the refused backlog | Not built: 24 KB before each such panic, and the panic's voter may not have the backlog. |
| **The backlog's first request leaves at once, and the rest name it** | The leader cancels their plays if the log has a panic after that head. Every voter names the same head for one array. It needs no clock and no stored field. |

- **A console's own panic follows its backlog,** which then leaves without a window, as before. The order of one console is promised for every kind of request, and two voters may choose
  different heads for consecutive arrays. That panic is as late as it was, and mutes after 100 ms.
- A request that joins a backlog shares its head, unless its voter has received or logged a panic since. So it is cancelled if it arrives within the
  replication delay after a panic on another voter.
- The record of a head counts if it is at most 2 s older than the head. Within that time, an array that starts with the retry of a cue from before the panic is cancelled.
- An array whose head reaches the leader after the panic runs, unless it arrived over a frame earlier. That is the rule without a window too.
- Separate requests form no backlog: each is its own head.

**Review.** 240 random mixes of arrays, panics, second copies and leader faults, and reading, found three faults. Each has a `QueuedPanicTest`.

| Fault | Fix |
| --- | --- |
| A panic refused the other consoles' backlogs on its voter. Their copies on a second voter went on, and the console's next cue passed them. A retry of an old panic did the same. | The backlog stays. It names the last panic in the voter's log, and the leader cancels its plays after any newer one. Its stops and levels run, as with a panic on another voter. |
| A request that joined after a panic became a head that waited itself. All 300 plays of its array ran after a second panic that came 4 ms later. | Such a head names the last panic too. |
| A backlog that a console kept filled for 2 s lost its head, and 600 plays ran after a panic. | The 2 s count back from the head's arrival. |

A request that joins between a panic's arrival at its voter and that panic's log entry names no panic. A second panic on another voter cancels it only if that came over a frame later.

The simulator's random workload has bursts of at most 200 cues, so its seeds say little about the window. `QueuedPanicTest` and `FairQueueTest` cover it.
