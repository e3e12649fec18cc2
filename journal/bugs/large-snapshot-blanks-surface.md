# A large snapshot blanked the surface that served it (partly open)

Fixed, unless the partner is the only source. Found by an independent model tester of the core.

**Symptom.** With 19,000 scheduled cues on a layer with an auto-follow, restarting a standby blanked its surface for 1 to 3 ticks.

**Cause.** The on-air partner copied, encoded and sent the whole snapshot in one step of its render thread.

**Options.** Leaving large snapshots to the voters would move the stall to a thread with a 20 ms election timeout. Sending them in pages needs
a transfer that survives changes of source and outruns the partner's compaction. Neither was built.

**Fix.** A player gets no snapshot whose scheduled cues exceed about 512 KiB. The player fetches the entries instead, in the
existing bounded batches. A sink still gets any snapshot, because the stage is dark until it has one.

**Cost.** While that many cues are scheduled, a player's catch-up time grows with the history.

**Regression.** The first version never sent a large snapshot, so a standby whose partner was the only source [stayed off air](standby-gets-no-large-snapshot.md).
A partner that lacks the entries now sends it once the standby has asked in vain for 100 ms. That can blank ticks as before.

**Test.** `LargeSnapshotTest` has a snapshot above the limit. One below it is still sent in one step, which is not proven harmless:
`KnownBugRecoveryTest.PartnerSendsASnapshotInBoundedSteps` shows that with 5,000 one-action cues.
Simulated code takes no time, so it checks the size of the messages. `KnownBugLargeSnapshotTest` does the same with the partner as the only source.
