# Compressing a burst's messages

## Problem

A burst of 200 cues is 18 KB of entries, or 15 datagrams, and the leader sends them to four followers and every sink. On separate machines a datagram costs its sender 20 to 50 µs,
so with six sinks that is 3 to 7 ms of a budget of 14. The [commit](sink-pairs.md#phases) took 7.4 ms after the stamp, against a limit of 3.6.

## Options

zstd at level 1 shrinks 1,280 bytes of recorded entries 2.3 times, and 4,000 bytes about 3 times.

- Larger slices, compressed in the codec, would change what the state machines and every seeded simulation see.
- **Built:** the messenger compresses up to 8 consecutive messages to one node, once for all receivers. The protocol and the simulator are unchanged, so the simulator overstates a burst's datagrams.

A bundle is lost with any of its datagrams. A slice after a lost one does not attach either, so the expected progress per attempt is about the same.

## Results

| Bursts on time | Without | With |
| --- | --- | --- |
| [108 machines](sink-pairs.md#separate-machines), three pairs, alternating | 71.4%, 70.3% | 95.2%, 91.9% |
| The same, one pair | 36.2% | 57.9% |

On the emulated slow network, in three alternating runs, the acknowledgement of arrays fell at the median from 28.5–29.0 to 27.7–28.1 ms with one sink, and from 30.8–32.0 to 29.6–29.8 ms with two.
The share on time is inconclusive there. All three runs with bundles had stalls of about 100 ms, with blank ticks, and none of the others did. The host reported that their CPUs waited 18 to 29 s, against 4 to 9 s,
so I take that for the host's doing, but did not repeat the runs in the other order.
