# One night's report on a tour

## Problem

`report --performance N` decoded the frame logs of every night, and `collect` copied them all. The report also lacked failed voters,
because nothing stored them.

## Options

| Option | Result |
| --- | --- |
| An index of key blocks | A new stored file. Not built: a part has at most 64 MiB, so selecting whole parts wastes little. |
| A stored state of the verifier at each start of a performance | It would skip the cue log too, but the verifier would then trust a file that it cannot check. Not built. |
| **Select the parts by their first ticks** | No new format. The sink uses the same function for `collect --latest`. |

Starting at the part that has the first tick was wrong twice. A mute is a restart's only if it began with a run of the sink, so the reader goes
back to an unmuted tick. And a later change of `lead_frames` looked like a violation once the restart before it was no longer read. A recording with a client
history is still read whole, because those checks follow the sink's clock across performances.

## Results

`write_tour` in `bench/` wrote nights of 3 hours, 48 surfaces and 2,500 cues, with one sink, to a tmpfs. Three alternating runs of `report --performance`
for the last night, at a load average of 70 to 130, so only the CPU time is given:

| Version | Nights | CPU time, s | Read, MB | Memory, MiB |
| --- | --- | --- | --- | --- |
| Before | 1 | 9.7, 13.1, 15.8 | 380 | 21 |
| Before | 30 | 88, 112, 113 | 10,417 | 158 |
| After | 1 | 12.5, 12.1, 15.0 | 380 | 21 |
| After | 30 | 11.9, 14.3, 18.1 | 447 | 152 |

The cue log is still read whole. That is the remaining growth: 4.6 MB per node after 30 nights, and the memory. A show with many fader moves has more.

## Failed voters

The leader already tells the sinks which voters are healthy, so each tick stores that set in one byte. A log entry would have changed the protocol, and
cannot record a lost quorum.
