# Time of the tests

CI took 31 minutes on 8 cores, and clang-tidy 19 alone 13.6: its checks walk every included header.

| Change | Gain |
| --- | --- |
| clang-tidy 22, which skips system headers | The lint stage takes 5.4 minutes with package installation. |
| Unity builds in batches of 16 | The program builds in 37 to 40 s in place of 69 to 73 s on 32 cores. The price is that file-local names must be unique within a component. |
| Keeping Asio, toml++, spdlog and simdjson out of headers | A wrong guess. Each adds at most about 1 s to a file that takes 1.5 to 1.9 s for our own headers. |
| `CLI11_COMPILE` | Debian's CLI11 2.1.2 lacks it. |

clang-tidy uses a preset without unity sources, which also proves that each file compiles alone.

On a clean Debian 12, with every download, `scripts/test` now takes 25 minutes: lint 5.4, unit 1.9, ASan 4.8,
TSan 0.7, models and seeds 0.7, system tests 9.4. The aim of 15 is missed. The system tests run real
clusters in real time, one at a time, and would be disturbed by a build beside them.

## A faster machine can fail a test

`test_sink_history.py` required 20 timecode cues, which take 3.3 s, but ended the chase as soon as its four
restarts were done. Once the sink restarted faster, that took about 3 s, and half of the runs had 17 to 19
cues. The test now has a fifth restart, waits for four cues after each, and keeps the floor.
A floor on traffic needs a wait that reaches it.
