# Console protocols

## Problem

OSC, MSC and timecode senders have no token, no request id and no retry, and most never read a reply.
Each ambiguous input therefore needs a default that cannot fire a wrong cue.

## Decisions

| Input | Chosen | Rejected, and why |
| --- | --- | --- |
| `/go 53` with a number | Refused. 1 is a button's press and 0 its release. | As a cue number, every button would fire cue 1. As a press, it would fire the next cue in place of 53. |
| An Eos or MSC cue that the show lacks | Ignored, unless the voter has no show yet | Refusing it would raise `go_refused` on most lighting cues, and hide a real refusal. |
| Eos `/stop` event | Ignored | As a pause, it would freeze all video whenever a lighting fade is held. |
| MSC code 0A after a grandMA header | "Executor off", whatever the configured profile | Trusting the profile would reset the show after one forgotten setting. |
| SysEx that another status byte ends | Dropped | MIDI permits it, but a truncated GO 12 is GO 1. |
| A regular file of MIDI bytes | Only appended bytes | Reading it whole would repeat every GO when the voter restarts. |
| A TCP client that never reads | Its replies are dropped | Closing it or pausing its input, as for HTTP, would lose a GO. |
| A time tag | `at_frame`, from the voter's clock offset | With `delay_frames`, the frame would depend on the phase of the arrival. |
| Broadcasts | A second socket on the configured address | A wildcard socket would listen on every network of the machine. |

liblo only converts single messages. Its source reads a blob's size before it checks that the message
has one, so blobs are refused first. Address patterns use our own matcher, which does not backtrack.

RtMidi is not used: a rawmidi node is a byte stream, so one reader serves devices, FIFOs and files, and
the tests run the same code as a device. It has its own thread, because opening a device can block.

## Wrong guesses

- The readers first had their own jitter filter. The voters' tracker takes the same minimum over a
  window, so it was removed.
- Any first byte but 0 first selected SLIP. A web page on an allowed host could then have put a GO in
  the body of an HTTP request. Only the four possible first bytes are accepted now.
- A reader waited for ever on a FIFO that a script had deleted and created again. It now compares the
  inode every 100 ms while it is idle.

## Measurement

One run of `scripts/bench go_protocols` on a shared 8-core VM with 174 ms of host stalls: 48 surfaces,
200 GOs per protocol and phase, each for all surfaces. All 1,600 were on time, with no defective tick.

| Protocol | Acknowledgement p50 / p99, ms | Beside 16 faders | Cue to screen p50 / max, frames | Beside 16 faders |
| --- | --- | --- | --- | --- |
| HTTP | 8.0 / 11.3 | 8.6 / 14.9 | 2.51 / 3.01 | 2.51 / 3.01 |
| WebSocket | 8.0 / 12.2 | 8.4 / 16.1 | 2.51 / 3.01 | 2.50 / 3.00 |
| OSC | 7.9 / 12.6 | 8.7 / 19.7 | 2.51 / 3.01 | 2.50 / 3.00 |
| MSC | no reply | no reply | 2.51 / 3.01 | 2.50 / 3.00 |

The protocol makes no difference. Faders moved no GO to a later frame, but they raise the p99 of the
acknowledgement by 4 to 7 ms.

## Later measurements

In `scripts/bench go_protocols` (48 surfaces on one 32-core VM), a GO reached the screen in 2.5 frames at
the median and 3.0 at most, alike through HTTP, WebSocket, OSC and MSC, and also beside 16 faders at 44 Hz.
The OSC reply took 3.2 ms at p50 and 4.4 ms at p99, or 3.0 and 4.8 ms beside the faders.
