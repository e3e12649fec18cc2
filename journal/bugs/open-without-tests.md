# Leads that are not confirmed

Each was seen rarely or only read, and has no test. Confirmed bugs are in the [known issues](../../docs/known-issues.md).

| Lead | State |
| --- | --- |
| At a load average of 15 to 40 on 8 cores, several test runs had a blank tick without a takeover. | Not diagnosed. In one, a new player was blank until its media thread, which has no real-time priority, had run. 168 restarts at a load of 25 showed no priority inversion. |
| A false `cue_missed` after several restarts, and one lost fader value under overlapping faults. | Each seen once, in a tester's random record. |
| The first, muted tick is blank if the sink has waited long for its only voter. | Seed 73021098, the one failure in 100,000. The tick closed 9 ms after the clock started. |
| With a long log and a frozen disk on the sink, restarted players without a voter stay blank, and erased voters do not recover. | Seen once. By reading, reads of the spill file wait behind a write. |
| After every host has lost power and the sink's stays dead, `replace sink` times out. | Seen on two builds. The cold election waits for the sink; the `cuelock recover` that the message advises was not tried. |
| `verify --strict` counts a shutdown as defective if the players are killed as soon as `performance end` returns. | 1 of 2 runs. The acknowledgement probably precedes the end frame. |
| With fader traffic and no stall, GOs to two UDP ports within 1 ms can swap. | 7 of 100 rounds. |
| A panic's mute is not relayed through other voters, and is not judged if it passes an unanswered command. | Read. |
| A mute on a cut-off voter of an old era loses to an earlier restore. A delayed takeover runs after a later one. | Read. |
| A second voter's failure ends the 5 s in which the first one's retries count as copies. | Read. |
| A quotation across rows merges cues in a tab-separated sheet whose rows omit their last cells. | Read. |
| After two power losses and a wall clock step of 1.65 s, a timecode cue runs 3,045 ms early and is not repeated. The manual's limit is 3 s. | Seen once, in `ClockSkipOverTheFrameOfAReleasedStartDoesNotAddToTheLeadOfACue` with that step. Not diagnosed. |
| With a flapping rack, the simulator exceeds 90 ms or excludes a healthy sink in 1 or 2 of 90 values of `CUELOCK_LOAD_SEED`. | In the one trace that was read, the flapping sink was excluded late. |
| With [this experiment](../experiments/fewer-relays.patch), `SoleMemberTest.ReplacementKeepsAMuteAndADrain` counts one more unmuted tick on the excluded sink. | Probably a fenced tick between the end of its isolation and its first message. Not traced. |
| While the arbiter can send but receives nothing, every other node loses power and restarts. The witness presents again, but stays in doubt, and the timing checks report a blank tick after 3 s. | Seen in the simulator with 2 and 4 sinks, with and without [the rule for returning sinks](returning-sink-loses-its-time.md). Not diagnosed: it may be the limit of an arbiter that is lost with the quorum. |
| With 4 sinks on a slow network, a rack that loses 20% of its packets delays a cue by up to 104 ms in 4 of 54 simulated runs. | [Measured](../paced-releases.md#review), not traced. |
| A fader level is one frame late at 24 fps, with no recent fault. | Seed 2001043 at 165750c6, one of 2 failures in 7,000. Forced pacing shows the same, so pacing probably causes it. |
| Two members start a tick 9.75 ms apart, at 24 fps with six sinks. | Seed 2003777 at 165750c6. An earlier fix for such a drift rested on an inferred cause. |
| If the quorum is lost just after the exclusion of a whole pair is appended, `verify` counts that pair as blank although it presents. | Read. `list_abandoning_rounds` includes the uncommitted end of the log. |
