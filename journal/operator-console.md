# Operator console

## A GO must not run late

A retry timeout in the page is not enough. A message that the browser has handed to TCP during a Wi-Fi
outage is delivered when the link returns, and closing the socket does not recall it.

| Option | Result |
| --- | --- |
| Stop retrying after 1 s | Needed, but does not cover the message in the kernel. |
| Send `at_frame` with `max_delay_frames` | Not built. The page can only estimate the frame: a low estimate reports a deferral, and a high one delays the cue. It does not cover mute or restore. |
| A deadline on the node's own clock | Chosen. The page's offset is too low by the transit time, so an error refuses a command and never admits a late one. |

GO names no cue. With the cue number on the screen, two presses within one status interval would fire
the same cue twice.

## Staleness

The first version measured the time since the last message. That is wrong for a congested link, which
delivers old events without a gap. The page now compares each event's timestamp with the fastest
message of its connection, and discards one that is 500 ms slower.

## The same alarms on every page

A voter's alarms include some that only it can know, such as a GO that it could not log. Passing them between voters would fail in the partitions that
cause them. The page already polls every node, so it merges them, in the order of the rig. They are up to 2 s old, and a page that reaches
only one voter has only that voter's. Before the merge, no voter's page displayed `sink_feed_stalled`, which only a sink raises.

## The wall

Surfaces have no pixels, only a content hash that changes on every frame. A colour from the hash would
flash at 10 Hz, so its digits are drawn as bars of one colour.

The first layout had one tile size and scrolled: a 1024×768 screen showed 25 of 48 surfaces, and hid a
dark one. Tiles now omit text until all fit.

At 512 surfaces, comparing one string per tile was expected to be much cheaper than reading each tile's
elements. The main thread was 46% busy both before and after, on a loaded machine, so the comparison
was removed. The load was not profiled further.

## Cost to the cluster

`scripts/bench open_consoles`, 48 surfaces on an 8-core VM that ran other work, 100 bursts per side:

| Run | Control p50, p99 | With consoles p50, p99 | p99 ratio | Host stalls |
| --- | --- | --- | --- | --- |
| 1 | 22.3, 68.0 ms | 19.6, 36.6 ms | 0.54 | 1,222 ms |
| 2 | 21.8, 31.2 ms | 20.4, 34.0 ms | 1.09 | 323 ms |

The first ratio shows that the host's noise exceeds the effect. The second run had 5 takeovers and one
blank tick while the consoles were open; the blank was in a measured host stall.

## Reports

A plot of samples would need a million points, and a sampled one would lose the outlier that the reader
is looking for. Each series keeps a mean and a maximum in at most 400 buckets, whose width doubles as
the show grows. The markup is one Mustache template, so escaping is the default.

Writing every page on each run would have replaced a complete report with an empty one after frame log
rotation. A page is therefore kept once rotation has removed any of its ticks.

## Later measurements

Single runs with no GPU: the first on [a 32-core VM](earlier-figures.md), the others on a shared 8-core VM.

| Measurement | Result | Command |
| --- | --- | --- |
| Acknowledgement p99 of 200-cue bursts at 48 surfaces, with 20 consoles and one that never reads | 7.9 ms against 8.0 ms without them | `scripts/bench open_consoles --bursts 60` |
| The page with 512 surfaces and 30,000 cues, against a mock voter | Loads in 0.6 s. Key to paint: median 19 ms, maximum 35 ms. | `/usr/bin/python3 -m pytest -s tests/system/interfaces/test_console.py -k large` |
| A report of 1,000,000 cues, with 2 surfaces and 1 voter | 8.7 s, 915 MiB of memory, a 39 KB page | `cuelock report` |
