# A voter without the show time dropped a restore or drain

Fixed. **Found by** independent model testers of the core and of the clients, for a mute. The fix for that case covered no other command.

**Symptom.** A voter restarted while the sink was down or unreachable. A restore or drain through it was `unconfirmed`, and had no effect
when the sink returned. Through a voter that kept running, the same command got the same answer and took effect.

**Cause.** A command [needs a show time](clockless-voter-cannot-mute.md) for its version. `SinkCommander::poll` dropped one that had none
after 2 s, and kept only a mute.

**Fix.** It keeps every command but a takeover, and dates them in their order once it has the time. Versions rank by the sink's host and the era first, so a
restore that took the current ones would end later mutes. It keeps the host that its voter knew of, and is dropped if the era has changed.
The restore of a voter that kept running loses in the same cases.

**Limit.** A voter whose disk has missed the current era drops the restore, and the outputs stay muted.

**Tests.** `UndatedRestoreTest` and `test_undated_commands.py`.
