# HTTP input path

A cue has 13.7 to 30.3 ms from its arrival to its cutoff, and parsing is the first cost. All figures
are from an 8-core AMD EPYC virtual machine, g++ 12 at `-O2`.

## JSON library

The input is an array of 200 cues (59 kB), a quarter of which list 48 surfaces. Times are p50 / p99
of 300 runs, in µs, with warm caches.

| Library | Parse to a DOM | Build and serialise 200 replies |
| --- | --- | --- |
| nlohmann/json 3.11 | 877 / 1,237 | 208 / 506 |
| Boost.JSON 1.81 | 234 / 374 | 129 / 282 |
| Boost.JSON 1.81 with a monotonic arena (chosen) | 122 / 296 | not measured |

Boost.JSON is in the package that Beast already needs. Its one drawback is that it writes 0.5 as
`5E-1`. A SAX decoder could save only a part of the remaining 0.12 ms, so it was not built.

## Server

Beast's read operations cannot return a kernel timestamp. A time taken in the handler would hide
queueing in the voter: a late cue would be reported as on time. So the connection calls `recvmsg`
and uses only Beast's parser. The timestamp is that of the read that completes the request; with the
first read, a slow upload would be stamped in the past.

[experiments/http-latency.patch](experiments/http-latency.patch) times the server over loopback, at
normal priority, with 5 ms of idle time before each burst. One thread is both the client and a
backend that acknowledges at once. Times are p50 / maximum of 100 bursts, in ms.

| Workload | Client's sends | First send to last attempt taken | Replies delivered to last one parsed by the client |
| --- | --- | --- | --- |
| 1 cue | 0.09 / 0.15 | 0.34 / 1.33 | 0.21 / 1.94 |
| 200 cues, one array | 0.11 / 2.97 | 1.01 / 4.57 | 0.68 / 2.20 |
| 200 cues, pipelined | 0.12 / 0.28 | 1.41 / 3.26 | 0.76 / 2.90 |
| 200 cues, 200 connections | 2.04 / 2.60 | 2.36 / 5.22 | 2.44 / 7.42 |
| 2,000 cues, one array | 0.26 / 0.39 | 5.72 / 7.25 | 4.63 / 5.88 |
| 2,000 cues, 2,000 connections | 19.94 / 33.32 | 23.09 / 33.80 | 31.52 / 36.08 |

One cue shows the floor: a send and two thread wake-ups. An array adds about 3 µs per cue. With 200
connections the sender is the limit, at 10 µs per `send`, and the server finishes 0.3 ms after it.

A wrong guess: page faults from `malloc` returning memory between bursts. Raising its trim and mmap
thresholds left the array at 1.02 ms. The profile of the server's thread is flat; its largest entry
is `malloc`, at 5%.

## Connection limits

One limit for all connections fails either way. If a full server refuses new connections, idle ones
exclude a console. If it evicts unauthenticated ones first, a server full of abandoned consoles
evicts each new connection before its first request. So each access level has its own
least-recently-used list, and no idle timeout is needed.

## Client

The kernel accepts connections for a stopped voter, so a cue sent to it would wait for the whole
2.5 s timeout. The client therefore requests the status first, with a 0.5 s timeout. With voter-0
stopped, `cuelock cue` took 0.52 s.

`cuelock status` first fell back to the first voter that answered. With one voter admitted, one
wiped and one down, that hid the only alarm that names `cuelock recover`. It now prefers the
recovering voter.
