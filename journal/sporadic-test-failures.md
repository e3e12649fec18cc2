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
- Several tests took the leader from the sink's status, which lags. After a recent election they paused a follower,
  and their wait for "a new leader" returned at once. They now wait until the voters agree on a leader and a term,
  and then require a later term.
- A kill 0, 2 or 5 ms after a burst can precede the leader's first write or follow its reply. A fourth trial holds
  the burst with a cut link until the leader has logged it.
- `test_overload.py` can still kill a former leader. Its voters have no real-time priority, and on a saturated host
  they passed up to 32 terms in one trial and agreed only after the overload. A version that kills the leader that a
  follower names failed there in 8 of 16 runs: 5 had too few acknowledged cues, and 3 a `late_tick` outside any stall.
  The unchanged test had such a tick in 1 of 14 runs. Its cause is unknown.

## A partition with a hole

Partitions left out the spare, so a cut-off host learned of its replacement from the spare at once. Closing the
hole made two tests fail in their first run:

- A product race. The old host now learns of it when the partition heals, and closes its maintenance port while it
  becomes idle. `replace --restore` took the reset connection for a dead host. It now polls for the 2 s that it already
  allowed a running node. The cost is that a dead spare is reported after those 2 s.
- A wrong oracle. It expected the old sink to show the cues that the new one released, which had not mattered while
  the old sink stopped before them. It now requires that the old sink shows none of them.

## A check that one sink cannot pass

`test_old_sink_returns_after_an_election` is [less strict than it was](sink-recovery.md#faults-of-the-tests): a sink
that is cut off and then replaced may show cues that its successor defers or refuses. That is a wrong result, not
noise. The voters cannot know whether a sole sink has latched a release, so presuming either answer is wrong in the
other case. The fix is a second sink that witnesses each release; the exemption must go with it.

## Three more, on a machine whose cores were all busy

- `test_page_fails_over_and_marks_stale_data` paused the page's active node, which for a moment was the sink. It now waits for a voter.
- The sink closed single ticks 10 to 17 ms late while the probe saw no stall. My guess, not confirmed: its real-time thread waits for a
  lock that a preempted background thread holds. On an idle machine, `test_nodes_catch_up_with_any_disk` also had one tick
  27 ms late, with a stall of only 7 ms. Neither is diagnosed.
- `runtime_test` hung once under TSan, in a test with an empty directory. By reading: if the second `store_page` of
  `KeepsPagesThatItCannotWrite` evicts the only page that fits, the test waits for ever for another eviction. It now waits first.

## A host that steals time

One CI run failed two tests on a commit that had passed on the same machine. Its stall probe had measured 283 s of stalls in 109
shows; the passing run had 2.5 s. Repeating a test on a quiet host therefore says little.

To imitate that host, one thread per core at real-time priority 99 occupied its core in bursts: log-normal with a median of 10 ms and
a cap of 250 or 400 ms, a mean gap of 30 ms, half of them on all eight cores and the others on a random subset. The suite then measured
about 260 s of stalls. With a gap of 100 ms, only one test failed. With 30 ms, both CI failures came back, and one to five tests
failed in each pass, mostly other ones each time.

| Test | Cause | Change |
| --- | --- | --- |
| `test_voter_manifest.py` (CI) | A deferred cue of the load still used the removed asset, so `asset_in_use` was right. | It repeats the activation after that refusal, as the other media tests do. |
| The benchmarks' `unacked == 0` (CI) | A stall blanked the frame of a burst, so `unconfirmed` was right. | Each such cue must be late or have missed a surface, with a measured stall while it was pending. |
| `media_recovery`, the demo | A stall put the restarted standby on air before the step that expected it. The scenario reported missing evidence. | The evidence counts from the restart. |
| Leader faults | An election just before the fault made it hit a follower. | Allowed once per stall of one election timeout. |
| The backward timecode jump | The test's sender stalled for over 100 ms, which is a real jump. | The sender measures its own lateness. |
| The missed cues' causes | A stall blanked the working surface too, and the report said so. | The expectation comes from the exported frames. |
| Two console tests | A click on a button that had just been disabled; a retry through another voter. | The click is confirmed; the retry is allowed. |
| Two refusals of `replace` | A product bug: [the guard looked at one tick](bugs/replace-decides-on-one-tick.md). | Fixed in the product. |

The probability of a stall at the wrong moment is small for each test, so more such cases must be expected.

Later passes found more. [Logging a missed burst](bugs/missed-burst-delays-tick.md) delayed two ticks. An activation or a GO of a
test's set-up was rightly `unconfirmed`, and the console's retry of a withheld GO rightly ran before a Stop. `restart --all` [sent its takeover only once](bugs/restart-takes-over-once.md), which is a product
bug. And the checker looked for a duplicate's original only in the first operation of a request, so it rejected a correct refusal
of `[go, go, start]` three frames after the same console's `[stop, go]`.

After most of these changes, the last four passes with injected stalls had two failures, one each in a console test and in
`test_spares.py`. Both rejected a correct result and were changed. `test_deployment.py` was never run with injected stalls.

Independent reviews then found that most of these test changes also accepted wrong behaviour, and they were undone. What remains: the
voter manifest, the timecode jump, the confirmed click and the duplicate's original. A tighter form of the benchmarks' check failed review too.
A repeat of trials that a stall had spoilt was rejected too, because it would also repeat a rare bug.
The other tests can again fail on a host that stalls; `media_recovery` did so once on a virtual machine. Each needs a replacement that ties its exception to a measured stall.

## Unit tests that assumed an order of threads

CI failed on a commit that had passed here: `SkipsQueuedChunksThatAreNoLongerRequested` asserted that a request returns before the
loader has read its chunk. The loader won, the assertion left the test, and the cache's destructor waited for a loader that the test
had blocked, until the timeout. The cache was right. The test's next line already proves that the loader did the read, so the assertion is gone.

Earlier searches had repeated only the system tests. To find the rest of this kind, a preloaded library delayed threads at random around
wake-ups, unlocks, sends and polls, by up to 2 ms often or up to 400 ms rarely. Other runs had a single core, or ThreadSanitizer.
Of 1,025 runs of 19 test programs, 17 hung in that test, among them every run on a single core. One other failed:
`FetchesAChunkForPlaybackWithoutThePass` lost its only fetch to the 250 ms timeout, and never polled again as a player does. With heavier
delays it failed in 3 of 20 runs, and in none since it polls.

## A withheld request that the page retried

With injected stalls, `test_go_does_not_overtake_a_delayed_playhead_move` saw two Next requests and then the GO. Only a change of the
page's voter sends a second attempt while the first is unanswered, and the test withheld only the first, so the GO was rightly sent.
The script now withholds those retries too, until the page sends another command or the test delivers them.

## After the bounded cue path

CI failed once in `test_nodes_catch_up_from_a_sink_with_a_full_disk`. That was [a wrong answer](bugs/answers-lost-with-every-voter-disk.md), whose window
a new retransmission timer had widened. The first guess, the skipped holds, was wrong. A test that aims at the window failed 5 times in 5 before the fix.

One pass of the system tests takes 25 minutes on eight cores, so repeating them cannot find a failure of 1 in 100. The simulator's seeds do not either: they
excuse blanks for 250 ms after a fault, and the system tests do not. So the faults of those tests were scripted in the simulator, at random phases under a similar
load, with the system checker's rule for blanks. The second group also had its rule for named surfaces.

| Script | Seeds | Failed |
| --- | --- | --- |
| A surface stops receiving 3 to 15 ms after the last reply | 600 | **91** |
| The same, three ticks after the frame of a later cue | 600 | 0 |
| An empty sink restarts with five, two or no voters; the leader and two primaries die; the voters and then two primaries; erased voters and a dark surface; the whole rig | 3,000 each | 0 |
| An intact sink restarts with five, two or no voters | 400 each | 0 |
| Second group: mixed faults; takeovers with 30% loss to the voters; takeovers with an empty sink and no voter | 1,000 each | 0 |
| Takeovers with links to the voters cut; partitions; stalled and isolated primaries | 300 each | 0 |

The first row is `test_players_that_receive_nothing_run_scheduled_cues`. It took the end of the load for proof that no release was in flight, but a surface that a
cue does not address now hears of it up to a tick after the acknowledgement. The test now ends the load before the cue whose frame it waits for. It had passed 20 of 20 real runs, in which the cut comes later than in the script.
