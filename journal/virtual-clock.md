# A virtual clock for the system tests

Half of the CI runs failed on one or two real-time tests. On a 32-core virtual machine, an unchanged commit took 25 minutes and failed
2 of 544 system tests while the stall probe counted 87 s. A stall excused blank ticks, but it also causes correct elections, refusals
and takeovers, and the tests demand `acknowledged`.

## Options

| Option | Result |
| --- | --- |
| An exemption in each test | [Tried](sporadic-test-failures.md#a-host-that-steals-time). Most of them also accepted wrong behaviour. |
| Repeating a spoilt trial | It would also hide a rare bug. |
| A clock that pauses while any core of the test is stalled | Chosen. With 34 to 45% steal time and injected stalls, 68 fault tests had 3 failures and 47,000 blank ticks without it, and none of either with it. |

One heartbeat thread per core, above every node's priority, advances a clock in shared memory. A preloaded library converts clock
readings, timeouts and receive timestamps. No tick needs an exemption any more, and four workers with eight cores each can run the whole suite.
The clock does not see a slow disk, so clusters are on a tmpfs. One test keeps the host's disk and clock.

## Results

| Run | Result |
| --- | --- |
| `scripts/test`, 32 quiet cores, empty compiler cache, the largest packages already installed | 658 s: build 58, then lint 283 beside ASan 248 and the shorter stages, then system 317 |
| The system stage again | 316 s; no failure |
| 16 cores with `--inject-stalls`, at a load average near 100 | 1,122 s; no failure; 2,200 s on the host were 1,298 s on the clock; no unexcused blank in 23,344 ticks |

The tests of the system stage sum to 1,194 s, which one worker would need. Lint is the longest of the concurrent stages.
The system stage still runs alone, because the nodes of `test_deployment.py` may lack real-time priority: on a host that refuses to raise
`RLIMIT_RTPRIO`, its sink was 24 ms late beside other builds. Two shows had blanks while a rig of 96 players shared their cores; the clock
cannot tell its load from the test's own.

## No test needs to opt out

The prototype excluded six files.

- Chromium hung at its start. The library looked up `syscall` in a guarded static variable, and the guard of Chromium's libc++ calls `syscall`.
  An unguarded atomic fixed it. Each test now starts its own Chromium, because it has its own clock.
- Processes on a test machine could not open `/proc/PID/fd/N` from their PID namespace, or as another user. The clock is now a readable file on a tmpfs.
- A test that replaced a child's environment lost the clock silently. The harness now adds it in `subprocess.Popen`.

## Computation during a pause

A thread that computes continues while another core is stalled, so a spin of 40 ms in the sink went unnoticed at 56% steal time.
The event loop now logs each step of 8 ms of CPU time or more. My first rule, 30 ms for every step in every test, was wrong three times:

| Finding | Rule |
| --- | --- |
| An idle player was charged 19 ms. The hypervisor had stalled its core without reporting steal time. | A step counts at most 2 ms per preemption. Such steps had 1 to 3 preemptions, and a spin of 40 ms had 86 to 106, because a heartbeat interrupts it every millisecond. |
| With cues of 1,024 actions, a restarted sink took up to 271 ms for one step, and a player that caught up 96 ms. | Only shows, which check every tick, have the limit, and only once the node serves. |
| A voter rebuilds its state in one step of up to 40 ms, and takes 25 ms under overload. | Voters have the limit in one show without faults, where their longest step was 12 ms. |

The limit is two frames, above which a step of the sink always makes a late tick on a quiet host.
The long steps of voters are a weakness of the product: a leader is silent meanwhile.

## Other mistakes

- On a tmpfs, a test killed the sink before it had presented any cue, so the verifier had no evidence. A show now starts its faults after
  the frame of its first cues.
- The test process never unmaps a clock, because a thread may still wait on it. After 40 tests their zeroed pages filled the tmpfs. The file is now sparse.

## Hangs

A system test fails after 110 s on its clock, with the stacks of its threads and processes. Unit tests keep the host's clock, because the
sanitizers intercept the same functions. Their watchdog counts the time in which a test computes or is blocked, but not its wait for a core.
