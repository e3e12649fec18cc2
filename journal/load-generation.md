# Load generation and host stalls

## Problem

The headline figure is the share of cues presented within 52 ms of their intended send time. The
measuring process shares 8 cores with 102 nodes, so it can both hide delay and cause it.

## Decisions

**Open loop, one connection per request.** A client that waits for replies sends less when the
cluster is slow, and so omits the worst samples. Six console threads write prepared bytes to open
connections. With 48 surfaces their own delay at p99 was 0.2 ms for an array, 0.3 ms for single cues
and 4.2 ms for 200 separate requests. The last figure exceeds the 2 ms allowed for transit, so a
request can arrive one frame after its intended one and count as a miss. That delay stays in the
results and is printed as `send_p99_ms`.

**Tick phases.** 250 ms is exactly 15 ticks, so equally spaced bursts would all have the same time
budget, anywhere from 13.7 to 30.3 ms. For n bursts the interval is a multiple of 1/n tick that is
coprime to n, which visits n equidistant phases at any frame rate.

**Stall probe period.** The first guess was that sleeping threads cost nothing. During `burst_array`
with 48 surfaces the benchmark process used 25% of a core with a period of 1 ms, and 11% with 3 ms
(one run each). The period is 3 ms. A recorded stall is therefore up to 3 ms shorter than the real
one, which can only excuse fewer ticks.

**Peak memory comes from `/proc`.** `ru_maxrss` survives `exec`, so a restarted player could report
the memory of the benchmark process that forked it.

**Every demo fault must leave evidence.** A signal that hits the standby instead of the primary
would otherwise look like a perfect takeover.
