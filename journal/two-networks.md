# Two networks

## Problem

A dead core switch blanked every surface for as long as it was down. The aim: either network may fail with no defective tick and no deferred cue,
and a sink of 48 surfaces stays under 35,000 packets a second on the slow network. The [manual](../docs/operating/two-networks.md) describes the result.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Failover or copies | Seal once, send on both, as in SMPTE ST 2022-7 | Bonding or any other failover needs a detection time, and a cue has about 13 ms to spare |
| Sockets | One per network | One socket with `IP_PKTINFO` could send both copies in one `sendmmsg`, but datagrams that wait for ARP on the dead network would fill the common buffer |
| Order of copies | Both copies of a message, then the next message | All first copies first. The sink would measure the cost of one copy, and the loss of network 1 would delay every update by a whole fan-out. |
| Order of receiving | Merge the two sockets by kernel arrival time | One socket after the other. A node that wakes late would take the lagging copy, judge a punctual record late and inflate its round trips. |
| An interface that is down at the start | `IP_FREEBIND` on every socket, and one check that either address is local | Opening sockets later needs a netlink listener, and a second path through every server |
| A name that resolves late | Run on one network until a restart | Restarting by itself: a returning name server would restart every node at once |
| Finding a failure | Compare the arrivals of the copies; report only while some are missing | Probes per network add packets to the host that has none to spare |
| TCP clients | Connect to the second address 5 ms after the first; send the request once | Sending on both: a restore or a request without an id must not run twice |

The state machines and the stored formats are unchanged. The simulator routes messages, not datagrams, so the tests use real processes on two bridges.

## What the copies cost

48 surfaces, one sink, 200 cues/s for 10 s; three runs each on 32 quiet cores. [The results](earlier-figures.md#two-networks) have every row.

| On the emulated LAN | Sink's packets per s | Sink's CPU, % of a core |
| --- | --- | --- |
| One network | 20,800 to 21,000 | 30.5, 29.6, 30.9 |
| Two, verifying each copy's tag | 41,700 to 42,200 | 38.9, 38.0, 39.1 |
| Two, dropping a copy by its header (kept) | 41,900 to 42,200 | 38.6, 37.6, 37.1 |
| The same, and no poll after a step with only second copies (removed) | 41,800 to 42,100 | 39.5, 38.1, 36.8 |

The second row also skipped those polls. A copy costs about 3.5 µs, kernel included. Neither shortcut gains more than the
spread of the runs. Dropping by the header stays, because it is only a change of order. It is safe: it changes no state except the arrival counts, which a replay
of a genuine datagram changes too. A system call takes 0.13 µs on the development machine, so batching sends could save about 4% of a copy. That was not built.

**Failures.** On the LAN, 60 cuts of 300 ms in three runs caused no defective tick, takeover or election. Two runs deferred no cue, and one deferred 34 of 2,800
by a frame. Its cause is not established.

**The slow network missed the aim,** until [the standbys' holds were dropped](tour-rig.md#two-networks). A host there handles 50,000 packets a second, and 42,000 would be 84% of that. The load monitor measures the time per
*message*, which is now 40 µs, finds its budget unsustainable and sends only what is necessary. That keeps the sink at 27,000 to 28,000 packets a second, but
a stream then gets one more frame of lead: 5% on time and at most 70 ms, against 100% and 52 ms on one network. With bursts, 3 of 6 runs had 1 to 3 defective
ticks, two of them without any fault. By the monitor's formula the limit is 38 surfaces per sink, or 16 µs per packet at 48.

**Smaller pairs did not help.** With two pairs of 24 surfaces, the only run on a quiet host (0.2% steal time) collapsed: 626 defective ticks and 2 elections. The probes of
the sinks are copied too. An idle rig of 4 surfaces has these rates, with copies; the busiest voter is the likely limit, which was not confirmed.

| Sinks | A sink, packets per s | The busiest voter |
| --- | --- | --- |
| 1 | 2,200 | 4,500 |
| 2 | 10,000 | 10,700 |
| 4 | 10,300 | 17,300 |

The next step is to halve the rate of those probes on two networks, or to send alternate ones on alternate networks.

## A lagging network

The replay window has 1,024 counters per peer. A sink exchanges about 220 messages a second with a player and, in a pair, about 1,600 with a voter, so the window covers
at least half a second. A unit test delivers every message once with 20% loss on one network and a lag of 1,000 datagrams on the other. Only a bulk transfer can outrun it, and then
the late copy merely repairs nothing.

With `LAG_US=30000` on the LAN and 1,400 cues/s, the one run under 1% steal time had no defective tick, takeover or election, at 42,400 packets a second. It deferred 25% of the
cues by a frame. Its control runs without lag lost 8 to 27% of their CPU time, so it is not known whether the lag caused that.

## Mistakes

- The expected cost of a copy was the extra wake-up. Copies arrive microseconds apart, and one step reads both.
- `replace` refused a healthy voter's successor if the probes of either network were lost. The test that replaces a voter without network 1 found it.
- The console test failed once: Chromium aborts its requests when an IPv6 link-local address becomes usable, 1 to 2 s after a bridge is created. A page that
  reloads for 3 s saw that in 5 of 5 runs, and in none without IPv6.
- A second series of measurements ran at up to 39% steal time, and is discarded apart from the two runs above.
