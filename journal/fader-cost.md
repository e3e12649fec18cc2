# The cost of a fader move

**Problem.** 500 faders at 44 Hz filled a voter's protocol thread. Each move scanned every pending move four times.

| Pending moves | Faders | The voter's protocol thread, OSC and HTTP |
| --- | --- | --- |
| One vector, scanned | 500 | 99% and 97% |
| A tree by time, with an index by fader | 768 | 20% and 23% |
| The same | 2,048 | 31% and 37% |

Each row is one run on 8 busy cores. At 2,048 faders the tree's nodes took about a third of the thread's samples. So the moves are now
appended to a vector, which is sorted and indexed again when it is read. Their times are limited only when the clock's estimate changes.

**Mistake.** A move of a group can replace one move and lose to another. Nothing is appended then, and the first version, which compared
sizes, skipped the compaction. The comparison with a plain vector in `PendingMovesTest` found it.

**Open.** A cue takes 1,024 moves and waits for the previous one, so only a quarter of the moves of 2,048 faders were logged.
