# Request ids across a change of performance

## Problem

Each voter chose the scope of a request id from its own log. One that lagged behind a change of performance gave
a reused id the previous answer: the cue was reported as run and did not run. A guard that distrusted a log older than
100 ms had narrowed this, and the docs asked clients to wait a second.

The opposite fault had the same cause. A client that got `unconfirmed`, and retried as told, ran its cue
twice if the performance had changed in between. Both clients send identical bytes.

## Options

Only the last was built, so the comparison is by argument.

| Option | Result |
| --- | --- |
| The performance number in request and reply | Exact, but only for clients that are changed to send it. |
| Ids never expire | Turns every reuse into the first fault. |
| Refuse an id for some seconds after its last use | Breaks clients that reuse ids as documented. |
| Delay the acknowledgement of the change until every voter's lease has ended | Delayed heartbeats renew a lease. |
| Log a barrier for each retry | Fixes the first fault only, and retries would grow the log. |
| Ask the other voters | Chosen. |

The only difference between the two clients is whether they have had an answer, and the voters know what they have sent.
A voter that finds an id in its log asks the others for their scope, and a majority proves that the performance has
not changed. If it has, the same query asks whether anyone has answered.

A first attempt needs no query. Its entry has a `forward_id`, 9 bytes, from which the voter sees that its own message
caused the entry. Comparing `received_frame` would cost no bytes, but a request, a start and a reuse fit in one frame.

## What went wrong

- **The first version answered `unconfirmed` while it could not tell.** A restarted voter never can, so seeds 2 and 3
  got no final answer long after the fault, and a client that kept retrying would have run its cue again after 10 s.
  That case is now the logged refusal `ambiguous_retry`.
- **Asking alone would refuse a legitimate reuse** whenever the voter that had answered was down. Voters therefore also
  announce their answers, in one deferred datagram per batch.

## Costs and limits

A cut-off voter can no longer repeat an old answer, because it cannot know that the performance is the same.
No voter can tell that a connection lost an answer after it was sent, so an equal request within 10 s is
[refused if it was answered](bugs/retry-across-performances.md). After 10 s it is a new request.

## A stopped rig

The age was first counted in show frames. With its markers, a rig that was stopped continues from its last tick, so an id
that was reused 15 s later got the old answer and did not run.

| Option | Result |
| --- | --- |
| Log the wall time of each request | Rejected by analysis: it compares the clocks of two hosts, which need not agree. |
| Free every id in a new era | Rejected: a retry after a restart of 2 s would run twice. |
| Each voter compares the `wall_origin` that it stored with that of the new era | Chosen: one host's clock, and no new stored field. |

A voter knows only the eras since its previous run. For an older request it refuses with `ambiguous_retry`, which is never
a wrong answer. A wall clock that is set forward during the stop ends the reservation early. `StoppedRigReuseTest` has the cases.
