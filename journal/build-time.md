# Time of the tests

CI took 31 minutes on 8 cores, and clang-tidy 19 alone 13.6: its checks walk every included header.

| Change | Gain |
| --- | --- |
| clang-tidy 22, which skips system headers | The lint stage takes 5.4 minutes with package installation. |
| Unity builds in batches of 16 | The program builds in 37 to 40 s in place of 69 to 73 s on 32 cores. The price is that file-local names must be unique within a component. |
| Keeping Asio, toml++, spdlog and simdjson out of headers | A wrong guess. Each adds at most about 1 s to a file that takes 1.5 to 1.9 s for our own headers. |
| `CLI11_COMPILE` | Debian's CLI11 2.1.2 lacks it. |

clang-tidy uses a preset without unity sources, which also proves that each file compiles alone.

On a clean Debian 12, with every download, `scripts/test` then took 25 minutes: lint 5.4, unit 1.9, ASan 4.8,
TSan 0.7, models and seeds 0.7, system tests 9.4. The aim of 15 is missed. The system tests run real
clusters in real time, one at a time, and would be disturbed by a build beside them.

## Concurrent stages and parallel tests

With 386 system tests, the stages took, in seconds on 8 cores: build 70, lint 230, unit 110, ASan 421, TSan 58,
models 27, seeds 21, system 950. The figures below are CPU seconds from a busy machine, where one compilation varied
by 30%.

| Change | Gain |
| --- | --- |
| Two stages at a time | One fills the cores that the other leaves idle. Builds run at the lowest priority and one CTest runs at a time, because unit tests use real sockets. |
| `sim_test` in 16 shards, with one test per seed | Under ASan it was one process of 190 s, a third of it in one test. |
| 182 interface and checker tests on one worker per two cores | Each worker has its own cores and a tmpfs, because a cluster's real-time threads and syncs would delay its neighbours. Tests are listed by function, so a new one runs alone. |
| A faster check after each show | It was half of each 40,000-cue test. Python's garbage collector took 3.8 of the checker's 13 s, and 15 checks each grouped the attempts. The search of a 4 MB segment for request ids takes 4 ms in place of 28. |
| `ggc-min-heapsize` in the sanitizer builds | 8% on one file that then needs no collection, for 140 MB more. |

| Rejected | Why |
| --- | --- |
| One long history per session | A wrong guess: sending it is a fifth of such a test. Each test also needs its own conditions meanwhile, such as a full disk or a timecode reader. |
| Huge pages for the compilers | Consecutive runs suggested 20%. Simultaneous runs on one core, which share the noise, showed 1% for GCC and 6% for clang-tidy. |
| Precompiled standard headers | 6% for GCC and 10% for clang-tidy, and they hide a missing `#include`. |
| Clang, or `-O0`, for ASan | `sequencer` takes 22 s with Clang at `-O1` and 23 s with GCC at `-O0`, against 17 s. |
| The gold linker | 3 s for `sim_test` with either. |
| clang-tidy on the unity sources | All of `sequencer` takes 7 s, and one of its files 3 s. But nothing would prove that a file compiles alone, and some checks examine only the main file. |

The fault tests still run one at a time, and are most of the remaining duration.

## A faster machine can fail a test

`test_sink_history.py` required 20 timecode cues, which take 3.3 s, but ended the chase as soon as its four
restarts were done. Once the sink restarted faster, that took about 3 s, and half of the runs had 17 to 19
cues. The test now has a fifth restart, waits for four cues after each, and keeps the floor.
A floor on traffic needs a wait that reaches it.

## Parallel fault tests

[A virtual clock](virtual-clock.md) lets every system test run in parallel, and replaced the list of parallel tests.

## The concurrent stages with 680 system tests

With every build up to date, a run took 757 s on 32 cores: 331 s of concurrent stages, then 426 s of system tests. The simulator's tests took
3,550 CPU seconds under ASan, in 16 shards of 167 to 284 s, and held the lock of CTest. The unit and TSan stages waited for it and ran last, for
47 s, on mostly idle cores. All concurrent work is an estimated 9,000 CPU seconds, so no order takes much less than 280 s.

| Change | Expected gain; the whole run was not timed |
| --- | --- |
| The simulator's tests run outside the lock, in 64 shards. They and clang-tidy may start a job per GiB, since they peak at 0.9 and 0.6 GiB. | About 45 s |
| The package is built once, beside the other stages. Each worker with a package test built its own, in 15 to 22 s. | About 10 s |

| Rejected | Why |
| --- | --- |
| System tests without a cluster beside the other stages | All 164 take 6 s. |
| `malloc_context_size=2` under ASan | 13% of that stage's CPU time, but a report would lack the stacks of the allocation. |
| ASan at `-O1` | Not measured. The profile is led by `std::chrono` operators that `-Og` does not inline, so this is the next thing to try. A cold build would take longer. |
| Five workers with six cores each | It would save about 80 s, but changes the conditions of every real-time test. |
