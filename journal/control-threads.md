# Control threads

The thread that reads cues has real-time priority. It also encoded the status, and was about to get a
web console, WebSocket events, TLS and show files of 30,000 cues. Each would have delayed a GO, and
anyone without a token could have kept a real-time thread busy.

## Where the other work runs

| Option | Verdict |
| --- | --- |
| A second server on another port | A console sends GO and receives events on one socket, and the rig would need another port. Not built. |
| Move a connection between two event loops, by request | A client that alternates status and cues would have each cue read at normal priority. Not built. |
| A TLS proxy thread | It loses the kernel's receive time, and every cue crosses a thread of normal priority. Not built. |
| One thread reads; jobs run on threads of normal priority | Chosen. |

A queue with a mutex would let a preempted job block the control thread. So `BackgroundThread` keeps
its queue on the control thread, and passes one job at a time through an atomic pointer. A status is
also destroyed on the control thread, because freeing it takes the protocol thread's allocator lock.
The one shared lock is a connection's output, which has priority inheritance and covers one send.
Freeing a job's result can still meet that job's thread in the allocator.

Beast's WebSocket stream was not used. It cannot return the receive time, and it cannot write one
encoded frame to many sockets from another thread. The framing is 120 lines.

[experiments/http-stages.patch](experiments/http-stages.patch) times 250 single cues through a follower
of an 8-surface cluster, while other clients load the same voter. Times are p50 / p99 in ms, on an
8-core virtual machine.

| Other load | First run | Second run |
| --- | --- | --- |
| None | 4.4 / 10.0 | 4.8 / 12.8 |
| The console's page, over 3,100 times a second, without a token | 4.0 / 8.1 | 4.2 / 13.2 |
| The status, 1,800 to 2,400 times a second | 3.9 / 9.3 | 4.6 / 11.3 |
| Loads of a 30,000-cue show without a pause, 1.6 a second | 4.8 / 18.1 | 6.2 / 21.6 |

Reading costs a cue nothing measurable. A show load does, although it is parsed in the background:
its parts pass through the same log and disks as the cues.

## One console that floods

Bounding each connection's turn is not enough. A console's 16,384 cues filled the voter, which then
refused every other console. A limit per connection fails for a console with many connections, and one
per address fails for consoles on one host. So a console is identified by its name.

The first design gave each name a window of 2,048 cues in the hub, where its later cues waited. That
bounds the cues in progress but not their rate: a flood of 100,000 cues a second still stalled a
48-surface cluster for seconds. The voter's rate limit (`voter/admission_control.h`) replaced it. A
panic passes the cues that wait there, and refuses them so that none runs after it.

A body of up to 1 MiB is still decoded in one turn, at about 5 µs per kB. A lower limit would move a
burst of 2,000 cues, which is 0.6 MB, to a thread that the players of the same host preempt.
