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

## Second pass

The conclusion above that a faster decoder could save only a part of 0.12 ms was wrong. That figure
was for parsing alone, with warm caches. After 5 ms of idle time, parsing and decoding took 0.52 ms.

[experiments/http-stages.patch](experiments/http-stages.patch) times each stage by itself on the same
200 cues. Times are in µs: the p50 of 60 samples, in each of three alternating runs.

| Change | Before | After |
| --- | --- | --- |
| Decode from simdjson's tape with one reused parser; its parsing takes 53 to 67 | 469, 520, 573 | 273, 298, 293 |
| Compare each surface name with the successor of the previous one before hashing it | 273, 298, 293 | 241, 269, 257 |
| Append the results to one string, with no DOM | 215, 218, 274 | 32, 29, 27 |
| Store only the header fields that the server uses, for 200 requests | 121, 105, 134 | 45, 96, 90 |

There is still one decoder. simdjson does not say where a syntax error is, so Boost.JSON parses a
rejected body again for the line and column. simdjson's on-demand interface was not tried: the tape
is a fifth of the remaining time, and a body must be valid to its end before any of its cues runs.

The whole server, in ms, as the median of the three runs' p50. Unlike above, the client does not
parse the replies.

| Workload | In, before | In, after | Out, before | Out, after |
| --- | --- | --- | --- | --- |
| 1 cue | 0.27 | 0.30 | 0.16 | 0.16 |
| 200 cues, one array | 0.78 | 0.58 | 0.36 | 0.20 |
| 200 cues, pipelined | 1.34 | 0.85 | 0.59 | 0.41 |
| 200 cues, 200 connections | 2.38 | 2.36 | 2.77 | 2.72 |
| 2,000 cues, one array | 5.69 | 3.46 | 2.94 | 0.88 |

An array of 200 now costs 0.32 ms more than one cue, in and out together; it cost 0.71 ms more. With
200 connections nothing changed: the client's own 200 sends take 2.28 ms, and the server needs as
many for the replies. At 20,000 cues a second in a 48-surface cluster, the control threads used 5 µs
of CPU time per cue, the kernel's included.

Tried and dropped:

- Forcing the field readers inline and not zeroing their key table: 217 and 234 µs became 210 and 225.
- Reserving the vector of attempts: no change beyond the noise.

## Connection limits

One limit for all connections fails either way. If a full server refuses new connections, idle ones
exclude a console. If it evicts unauthenticated ones first, a server full of abandoned consoles
evicts each new connection before its first request. So each access level has its own
least-recently-used list, and no idle timeout is needed.

## Client

The kernel accepts connections for a stopped voter, so a cue sent to it would wait for the whole
2.5 s timeout. The client therefore sends a `GET` first, with a 0.5 s timeout. With voter-0
stopped, `cuelock cue` took 0.52 s.

`cuelock status` first fell back to the first voter that answered. With one voter admitted, one
wiped and one down, that hid the only alarm that names `cuelock recover`. It now prefers the
recovering voter.
