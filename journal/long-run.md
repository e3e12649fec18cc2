# A benchmark that lasts half an hour

**Problem.** The tour's load for 30 minutes is 3.4 million cues, each sent to two voters. `bench` planned and serialized every request
before the first, kept every attempt, built the history file as one string, and read it back while it still had the original. A node that
was down at the end aborted the run without figures.

**Options.**

| Option | Result |
| --- | --- |
| Thirty runs of a minute | Not built. Each collects and verifies all earlier logs again, and the load pauses in between. |
| Verify the history in batches | Not built. It would halve the verifier's memory, but the checks of a complete history need all attempts at once. |
| Plan 20 s at a time, append the attempts to a file each second, and keep one small record per cue | Chosen. The process had 410 MB after 730,000 cues. |
| Share equal payloads among the 13 logs in the verifier | Chosen. `verify` of 229,000 cues fell from 1,219 to 969 MB. |

**Wrong guess.** The first version left the consoles' retries alone: for 10 s, each on a new connection. With 3,600 cues/s on eight cores
that the rig shared, the first overload never ended. The consoles took 7 cores and 20,000 descriptors, about 1% of the cues were
acknowledged from then on, and the backlog of unsent requests grew by 1.3 GB per minute. Now a console keeps its connections after a refusal, and in `tour`
it retries once and sends nothing while 256 requests are unanswered. Such a cue counts as unacknowledged, so the load stays open-loop.

**Consoles drifted together.** A console that leaves a failed voter moves to the next, which is the one that gets its copies. After a few
faults both copies would go to one voter. Each part of the load therefore starts on the assigned voters again.

**Descriptors.** Idle connections to all five voters then exhausted the limit of 20,000, and the next write of the history aborted the run.
The consoles now keep 32 per other voter, and leave the last 128 descriptors unused.

**Measured** with 12 surfaces, 8 sinks and the tour's load for 5 minutes, four faults, 2,048 descriptors and a voter that stayed down at the end:
574,000 cues, a peak of 2.6 GiB, 1.4 GB of files, 44 s to collect and 60 s to verify. In a separate run of 1.7 million log entries, over the last half of the log's bytes,
a sink's anonymous memory went from 46.0 to 47.0 MB, its partner's from 46.5 to 48.5, and the voter's from 80.9 to 82.4. Players stayed below 12 MB.
