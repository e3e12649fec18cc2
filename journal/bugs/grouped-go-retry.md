# A grouped console's retry fired a GO twice (partly a limit)

**Found by** an independent model tester of request histories. One console's voter could not send, and its retry through
another voter came 2 s after the other console's GO.

**Cause.** The leader never saw the first attempt, so the retry was outside the window of 500 ms.

**Fix.** The window is 5 s for a command that arrived within 500 ms of the start of a voter's outage of at least 350 ms.
Generated ids are never retried and are exempt, as is a panic.

**Failed attempt.** The first version used 5 s for as long as any voter was down. An independent model tester of the cue
lists showed that it refused the other console's own GO and Stop, in 4 of 4 runs.

The second required an outage of 1 s, so [a shorter stall fired two cues](grouped-go-retry-after-short-stall.md).

**Cost.** A console's own command is refused once if it equals an uncopied one from the moment of a failure, at most 5 s
earlier. A GO without a cue number then raises `go_ambiguous`.

**Limit.** Voter V has been silent for 3 s. The backup's GO runs at time t, and a GO of the main console
reaches another voter at t + 1 s.

1. The main console sent it to V at t, timed out and retried. One cue must have fired.
2. The main console sent nothing at t, and its operator pressed GO at t + 1 s. Two cues must have fired.

V never delivers anything, so the voters receive the same bytes at the same times in both, and any rule gets one wrong. Refusing
both is the failed first version. An exact fix needs the time of the first attempt from the client.

**Tests.** `ConsoleGroupTest.RetryOfAnUnconfirmedCopyIsADuplicate`, `RetryAfterAStallThatDropsTheVotersBacklogIsADuplicate`,
`OwnCommandsRunWhileAVoterIsDown` and `LateGoFiresUnlessItCanBeARetry`; `KnownBugConsoleGroupTest` for the limit.
