# The limits that the manual admitted

The manual of commit 91e9335 had 34 exceptions and caveats. Each was compared with the five promises that the project
was given (P1 to P5 of the [manual](../docs/reference/promises.md)) and with its three failures under load. This is a
model's reading of the code, tests and journal; nothing was run or measured for it. A limit with several parts is listed under its worst part.

## Fixed

| Limit | Now | Page | Test |
| --- | --- | --- | --- |
| An activation could remove the asset of an acknowledged cue. | It is refused. The other overrides, such as cancel and panic, are later orders of the operator. | [Failed surfaces](failed-surfaces.md) | `WaitingCueTest` |
| A release that no disk had blocked even a forced recovery. | The recovery succeeds, without those cues. | [Lost release](bugs/lost-release-blocks-elections.md) | `LostReleaseTest` |
| A replaced sink could acknowledge a mute that had no effect. | The mute acts once its voter reaches the new sink, and not before. | [Registers](output-registers.md) | `Replacement.MuteThatTheOldSinkAcknowledgedIsRepeatedToTheNewOne` |
| A sink without its disk could resume unmuted, and any restart ended the drains. | The voters store both. | [Registers](output-registers.md) | `OutputRegisterTest` |
| Two forced recoveries could choose one term. | The chance is 1 in 2^30. | [Two leaders](bugs/two-leaders-in-one-term.md) | `TwoForcedElectionsThatShareALostDiskUseDifferentTerms` |
| `verify --strict` passed an incomplete recording. | It fails. The verifier's other limits concern evidence, not the show. | [Verdicts](bugs/misleading-report-verdicts.md) | `WarnsOfAPerformanceThatWasRecordedOnAnotherDisk` |

## Breaks no promise

| Limit | Why |
| --- | --- |
| Cues skip a dark `optional` surface; stop, panic and levels skip any dark one. | The operator opts in or gives such a command, the reply names the surface, and it returns in the same state as the others. |
| A released cue can be `unconfirmed` while one surface is blank. | It is not acknowledged, and the reply names that surface. |
| Only presented records agree, and an output can be delayed. | A blank surface has no record to disagree, and the delay is a setting that leaves the records unchanged. |
| The limit of 2 blank ticks assumes a connected standby. | Without a standby that reaches the sink there is no takeover. |
| Two players can render different content. | The promises cover frame and cue sequence; different media is an installation error and raises `content_differs`. |
| A minority plays only released cues, on the surfaces that reach the sink. | Every acknowledged cue is released, and a display cannot show a record that does not reach it. Playing a merely committed cue [could split the surfaces](release-or-commit.md). |
| A rebooted sink waits for a majority, and a cold start for one voter more. | The promise is that a minority keeps playing, not that it starts. A sink with its marker [needs one voter and half of the players, or most players,](bugs/marked-sink-waits-for-quorum.md) after every process has restarted, which is a known issue. |
| A passed timecode cue runs late, and a jump fires no earlier cues. | The late frame is logged and exported, and the skipped cues were never accepted. |
| MSC and, by default, OSC report no deferral to the sender. | The frame is reported in the log and the decision events; MSC has no replies. |
| A grouped GO is lost if its original is refused, or if it is paired wrongly. | It is refused, never acknowledged, and [raises an alarm](silent-losses.md). The faults of [retries](bugs/grouped-go-retry.md) and [a lost fade](bugs/lost-fade-overwrites-go.md) are known issues of their own. |
| Some requests are logged out of arrival order, and an array's cues may get different frames. | The promise is one agreed order, and each cue has its own reported frame. |
| A live show has no client history, and the frame log can lose ticks. | This limits the evidence, which `verify` then calls absent or incomplete. |
| A holder of the key is trusted, and traffic is not encrypted. | The promises concern failures, not attackers. |

## Known issues

| Limit | Page | Expected failure | Attempt or argument |
| --- | --- | --- | --- |
| Two rolled-back disks, or restoring all backups, lose cues. | [Lost copies](bugs/cues-lost-with-every-copy.md) | `AcknowledgedCueSurvivesTwoRollbacks` | No fix exists: the nodes start as if the cue had never been sent. |
| A forced recovery loses the cues of the missing voters. | The same | `KnownBugForcedRecoveryTest` | No fix exists: no reachable disk has them. |
| Cues are lost if every voter loses its disk and the sink restarts. | [Last cues](bugs/sink-restart-loses-last-cues.md) | `KnownBugSinkCopyTest` | Fixed while the sink's disk works. Waiting for a slow one would let it block the show. |
| The last answers were lost with every voter's disk. They now survive, but the retry of an acknowledged cue that was blank can become `unconfirmed`. | [Lost answers](bugs/answers-lost-with-every-voter-disk.md) | `KnownBugErasedVotersTest` | The rest needs another round for every cue, and was **not built**. |
| A proposal that was not latched is lost with every voter's disk and the witness's marker. | [Lost proposal](bugs/proposal-lost-with-every-voter-disk.md) | `KnownBugLostProposalTest` | It needs six hosts to fail within one release. A fix was **not built**. |
| A cue that a lost sink had shown could be moved or refused. That is [fixed](bugs/lost-release.md), but a kept cancel or panic can undo it if every record of that frame is lost. | [Kept cancel](bugs/kept-cancel-undoes-shown-cue.md) | In `unknown_release_test.cpp` | No fix exists: the surviving state equals that after a released cancel. |
| A stalled voter dropped panics, mutes and fader values. They now [act unless superseded](output-registers.md), but a voter that also cannot receive may not mute for a panic if the sink restarts too. | [Stalled panic](bugs/stalled-panic-without-input-link.md) | `RestartedSinkMutesForAStalledPanic` | Muting regardless was tried, and blacked a resumed show. The sink now judges the panic, unless it started later. |
| A request could run again in the next performance. | [Retries](bugs/retry-across-performances.md) | Fixed: `RequestReuseTest` | An equal request within 10 s is refused, so a deliberate reuse must wait or differ. |
| A restart of the rig passes the frames of scheduled cues. | [Restart time](rig-restart-time.md), [its report](bugs/shown-cue-reported-missed.md) | None: the miss is reported | The skip fell from 5 minutes to the outage plus about 2 s (`RigPowerLossTest`). Nothing can be shown without power. |
| The clock can go back after a long run without a majority. | [Clock](bugs/clock-rewinds-after-unrecorded-time.md) | `ClockNeverGoesBackWithoutDisksAndWallClocks` | Fixed unless the wall clocks are lost too; then no fix exists. |
| A failure of the one sink blanks every surface. | [Cannot send](bugs/sink-that-cannot-send.md), [hung read](bugs/sink-start-waits-for-disk.md) | `SinkThatCannotSendKeepsPresenting`, `test_hung_sink_disk.py` | The sink stands for the displays, so its crash breaks no promise. A link can fail after any proof of it. The hung read is fixed for a sink with its marker. |
| One surface that could not hold a cue blocked all cues. That is [fixed](failed-surfaces.md), but a cue cannot stop a clip whose read hangs. | [Unreadable clip](bugs/unreadable-clip-cannot-be-stopped.md) | `CueStopsTheClipThatMakesItsSurfaceDark` | Fixed for damaged media. The rest is a refusal, and breaks no promise. |
| An overload blanks ticks if voters and players share cores. | [Large arrays](bugs/large-arrays-cause-elections.md) | `test_large_arrays.py` | Three fixes made elections rare at 48 surfaces. |
| The night's run lasted 130 minutes, and had 62 blanks of over 2 ticks. | [Shared host](bugs/shared-host-blanks-surfaces.md) | `StallOfAHostWithBothPlayersBlanksAtMostTwoTicks` | No fix exists on one host. All were in its stalls, whose cause is unproven. The run was not repeated. |
| Bursts miss their lead on a stalling host, or with 40 GB on one shared disk. | The same | The same | The cues are deferred or not acknowledged, and split no surfaces. |
| Verifying 40 GB on that disk raises the acknowledgement p99 by a third, with 34 defective ticks. | The same | The same | One disk per player has not been measured. |
