# `verify --strict` passed a copy that lacked most of the show

**Found by** an independent model tester of the operator's tools. The sink's disk filled 2 s into a performance, and was
still full at `collect`.

**Cause.** A copy of a running cluster was excused a missing end of any length.

**Fix.** `collect` stores the sink's frame at its start in `collection.toml`. `--strict` fails if the frame logs end
over 2 s before that, unless the selected performance had ended.

**Cost.** One status request. A copy by 0.1.0, or of a sink that does not answer over HTTP or does not present, has no
such file and is judged as before.

**Test.** `RecordedShow.StrictFailsIfTheCopyEndsLongBeforeItWasStarted`.
