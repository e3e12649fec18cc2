# A lead of two frames

With a lead of 2, a cue has 0 to 13.7 ms until its cutoff if players render at the start of the tick. An
estimate said that 34 to 48% would be deferred. `render_window_us` moves rendering, and the cutoff with
it, towards the end of the tick.

One run each on 32 AMD EPYC cores, 48 surfaces: 1,000 single cues, and 30 bursts of 200 separate requests.

| Render window | Budget of the cue path | Single cues on time | Burst cues on time | Defective ticks |
| --- | --- | --- | --- | --- |
| Whole tick | 0 to 13.7 ms | 62.1% | 56.7% | 0 |
| 8 ms | 5.7 to 22.3 ms | 100% | 100% | 0 |
| 5 ms | 8.7 to 25.3 ms | 100% | 100% | 0 |

The estimate was right, and the window removes the deferrals. It stays an option, because it is not as
safe as a lead of 3. A stall of both players longer than the window blanks a tick, and the sink's three
requests for a lost record come within 3 ms of the deadline instead of 6. The smallest budget also falls
from 13.7 ms to less than a path over a 3 ms network takes.

The window is a setting and not a measured decode time, because the sink and every player must agree on
the cutoff.
