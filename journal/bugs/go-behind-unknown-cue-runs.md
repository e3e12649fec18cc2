# Not a bug: a command behind a GO that selects no cue runs

**Found by** a model that read the code against the manual.

**Behaviour.** A GO that is refused as `unknown_cue` or `end_of_list` does not refuse the commands that are queued behind it.

**Why it stays.** The [rule for queued commands](go-behind-refused-go.md) protects a sender that expected the playhead to move, and whose GO a fault
refused. A GO without a cue never moves it, so the later commands do what they would do if they were sent one at a time, without a fault. No cue is
skipped. Refusing them would also refuse the Go to that corrects the mistake. The manual states the exception.
