# Sporadic test failures

A real-time test that fails once in fifty runs fails the whole suite far more often. Each failure is
diagnosed, not retried. `scripts/test --repeat N PATTERN` repeats the suspects.

## A fault that was never injected

`test_leader_killed_during_activations` failed with "voter-0 is already running". The tests' console keeps one
connection per voter, and kills the leader from a callback after the send. On a connection to a voter that had
restarted, the send failed, the callback was skipped, and the error counted as an ordinary missing reply.

| Experiment | Result |
| --- | --- |
| The unchanged test | 0 failures in 25; it needs one particular order of leaders |
| The same, with a connection opened to every voter first | 1 in 10, with the same message |
| A request, a restart of its voter, another request | The callback was skipped 10 times in 10 |

Three other callers closed the console first, which hid the cause. The console now reconnects if its peer
has closed, and a skipped callback is an error. One caller relied on the broken connection to detect a
restart; it compares processes now.

## A wait that hid a wrong answer

A review for similar races found that `test_voter_manifest.py` could get an undocumented refusal just after an
activation. The first fix made the test wait. A second review showed that the test had been right: a voter without
the manifest answered `invalid_request` with `final: true`, and another voter would run the same request.

Unknown surface groups already had an exception, selected by the end of the error message. Assets and positions
would have needed two more. Instead no `invalid_request` is final, because it depends on one voter's show and
manifests. The cost is that a client cannot tell a typing error from an outdated voter by `final` alone.

## Tests that had stopped reaching their fault

- `replace` gained a delay of 250 ms, so the test that interrupts it after 10 and 20 ms killed a command that had
  done nothing. The spare starts at about 280 ms. The delays now count from 250 ms, and another test
  interrupts on that start, while the command cannot finish.
- An entry missing from the sink's disk was taken as proof of a failed write, but the sink writes in the background.

## A check that one sink cannot pass

`test_old_sink_returns_after_an_election` is [less strict than it was](sink-recovery.md#faults-of-the-tests): a sink
that is cut off and then replaced may show cues that its successor defers or refuses. That is a wrong result, not
noise. The voters cannot know whether a sole sink has latched a release, so presuming either answer is wrong in the
other case. The fix is a second sink that witnesses each release; the exemption must go with it.
