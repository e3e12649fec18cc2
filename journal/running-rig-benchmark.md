# Benchmarking a rig that is already running

Every figure at full size came from one host, because `bench` started its own nodes and shared their clock. A crew also had no
way to load its real rig before a show.

## When it may run

| Option | Result |
| --- | --- |
| Refuse while a performance is running | A new cluster is always in performance 1, so this refuses every rig at load-in. |
| Start a performance of its own | That moves the playheads, resets the levels and ends a pause. |
| Restore the layers afterwards | The status has no layers, and a restored clip has lost its position. |
| **Require an empty stage, and empty it again** | Chosen. An empty picture has a known content hash, and play and stop cues change nothing but layers. |

Performance 1 counts as a show once a playhead has moved. The first version read the outputs from any voter, whose copy is up to
100 ms old: it refused 8 of 10 runs that directly followed a panic. It now waits for outputs of the leader's frame plus the lead.

## The show clock

The frame log has each tick's start on the sink's `CLOCK_MONOTONIC`, so the offset to that clock suffices.

| Option | Result |
| --- | --- |
| Join the clock protocol | It needs the cluster key, which the operator's directory lacks. |
| Bracket tick edges with status requests | Not built. A status has tens of packets, and would load the sink. |
| One reading before the load | Not built. A drift of 50 ppm is 2.5 ms in a 50 s stream, more than the 2 ms that "on time" allows for transit. |
| **The best of 32 maintenance round trips every 2 s, interpolated** | Chosen. The bound was 0.02 to 0.03 ms between network namespaces, and 1.1 to 1.4 ms on the emulated slow network, also while the cue path collapsed. |

On that network the bound moved the share on time of 40 single cues from 82.5% to 77.5%, so both ends are reported.

Tracing is tied to a maintenance connection. With separate start and stop requests, a killed client would leave every node
tracing, in up to 200 MB, during the show.

## Preflight under load

Evenly paced probes show the time per packet only once a host saturates, above about 40 µs. So the sink probes one player of
every surface at once, four times per tick. The median probe then waits for half of the probes and half of the replies, which gives
the limit: 3 ms plus 20 µs per surface, or 3.96 ms at 48 surfaces. On the emulator, on 8 busy cores:

| Delay each way, time per packet | Result |
| --- | --- |
| 0.8 ms, 20 µs, probing from a background thread | Failed with 4.35 ms: other programs delayed the sender. It now has a player's priority. |
| 0.8 ms, 20 µs | Passed in 3 of 3 runs |
| 1.3 ms, 20 µs | Failed with 4.03 ms. With its jitter of 0.2 ms, that network is at the limit. |
| 1.6 ms, 20 µs | Failed with 5.23 ms |
| 0.8 ms, 30 µs | Failed with 4.38 ms |
| 0.8 ms, 40 µs | Failed: 10% of the probes were lost. |

The test is optional because preflight also runs during shows. With a show's own 8 packets per surface and tick, it would use 92% of
a host that needs 20 µs per packet.
