# A cue in the morning made `verify --strict` fail the night

**Found by** reading the [outage rule](strict-passes-sink-outage.md), and reproduced with a synthetic recording. Nobody ended the
performance, the rig was off overnight, and a cue ran before the next start. `--strict` failed until that start.

**Cause.** A request after an outage counted as proof that the show had continued.

**Fix.** Only the duration separates this from a crash of the whole rig in mid-show. An outage of 4 hours or more that ends muted is
now planned, unless the performance is ended after it.

**Cost.** A shorter shutdown within a performance that nobody has ended still fails after a cue, until the next start.

**Test.** `OvernightShutdown`.
