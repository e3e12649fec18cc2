# Following one console of a group

**This design is not built in.** The voters still merge a group's streams by content, as the
[manual](../docs/operating/cue-lists.md#duplicate-go) describes. The change is in [a patch](experiments/follow-one-console.patch).
It is not ready, because [a single fault can still lose a command](#findings) that the merge runs.

## Problem

The merge takes 1,027 lines. It tries to run whatever either console has sent, and to repair the order by firing a GO again.
Requests have no sequence number, so a lost message and an overtaken one give the same input. Each repair fixed one of them and
broke the other: [GOs fire again](bugs/overtaken-copy-fires-again.md), and [a late fade stays on the next clip](bugs/lost-fade-overwrites-go.md).

A replacement must fire no GO twice or out of order, lose no GO when a desk or a voter fails, and replay old logs.

## Design

A group follows the console that ran its last command. Another console takes over only if its command is known to come
later: it has sent that last command too, or 500 ms have passed. Anything else is refused with `console_not_followed`, and raises
an alarm unless the followed console sends it too. The accepted entry is the switch, so the rule is a function of the log, and a
new leader needs no timer. The filter has about 540 lines.

Content is still compared, but only to recognise a copy. Without that, the backup's copy of the last GO before a pause looks
like a command after which the main console is silent.

## Comparison

Each design got the same random histories in the simulator: 30 commands, 60% of them GOs. Each console has its own voter and a delay of up to
300 ms. Each cell has: GOs that fired twice / commands out of order / GOs that did not fire / other commands that did not run.
The order is counted by request. GOs without a number are interchangeable, so after a loss any design can run one console's
request in place of another, which counts as out of order. The patch adds both test programs to `experiments/`.

**Commands 130 ms to 1 s apart**, 100 histories and about 1,770 GOs per row, measured before the [two repairs](#repaired-regressions).
A loss drops 10% of a console's messages, which is far more than a real link does. A hold delays every command of the console that is not followed.

| Fault | Cue numbers | Merge by content | Follow, no hold | Hold 50 ms | Hold 150 ms |
| --- | --- | --- | --- | --- | --- |
| None | either | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 |
| A desk fails | yes | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 |
| A desk fails | no | 0/0/0/0 | 0/0/0/0 | 0/0/1/0 | 0/0/6/0 |
| A voter fails | yes | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 | 0/0/0/0 |
| A voter fails | no | 0/0/0/0 | 0/0/0/0 | 0/0/2/0 | 0/0/3/0 |
| Loss on one console | yes | 1/10/0/0 | 0/0/4/2 | 0/0/12/3 | 0/0/16/9 |
| Loss on both | yes | 4/17/0/0 | 0/0/23/16 | 0/0/24/19 | 0/0/39/24 |
| Loss on one console | no | 0/10/0/0 | 0/4/0/2 | 0/9/2/3 | 0/10/5/9 |
| Loss on both | no | 0/23/12/0 | 0/9/22/23 | 0/12/23/25 | 0/24/24/29 |

The hold was imitated by submitting the request later, which also moves its received frame; that probably causes its lost GOs
after a failure. The patch has no hold, so two healthy consoles can alternate, which changes nothing on screen.

**Commands 130 to 400 ms apart**, 50 histories and about 930 GOs per row, after the repairs. An independent model reviewer wrote these.

| Fault | Cue numbers | Merge by content | Follow |
| --- | --- | --- | --- |
| None, or a desk, a voter or the leader fails | either | 0/0/0/0 | 0/0/0/0 |
| A console's voter is isolated for 0.1 to 1.5 s | yes | 1/2/0/0 | 0/0/0/0 |
| The same | no | 0/9/0/0 | 0/3/1/0 |

With desks that send different fade values, the counts of repeated and lost GOs are the same.

## Repaired regressions

**A GO after a voter's stall was skipped.** The backup's voter dropped its copies of GOs 2 and 3, so the backup seemed to lag, and
its own GO 4 was refused. The voter now forwards the fingerprint of a grouped console's last dropped request with that console's
requests of the next 500 ms, and the entry stores it. That request counts as sent. `test_paused_voter_does_not_repeat_grouped_gos_over_tcp`
passes unchanged, in 10 of 10 runs. Letting any GO of the next cue take over was rejected by analysis: a jump back by one cue with a
lost message would end on the later cue.

**A console's own command was refused while a voter was down, or after a stall;** a Stop raised no alarm. The first version had also
widened the windows for late copies, to the whole outage and to every stalled command. That is independent of following one
console, and [had failed before](bugs/grouped-go-retry.md). The patch keeps the merge's windows, and its tests of them pass unchanged. The
[late retry](bugs/grouped-go-retry.md) and the [copy from a closed stream](bugs/closed-stream-copy-fires-again.md) therefore stay open in both designs.
A stall also no longer extends the 500 ms before a takeover. A command that the followed console lost can therefore run late if
the other console's stream stalls too.

## Findings

| | Input | Merge | Follow |
| --- | --- | --- | --- |
| 1 | The main desk sends a fade that the backup does not, and fails. The backup sends GO 2 after 200 ms. | Fires | **Refused** |
| 2 | The desks sample a fade differently, the main desk fails, and the backup sends Stop. | Stops | **Refused; the clip plays on** |
| 3 | No cue numbers. The main desk's voter is isolated for five GOs. Its next GO matches the last of those, and the backup's is refused as not followed. | No GO lost in the same histories | **1 of 936 GOs lost** |
| 4 | No cue numbers. A client's voter fails, and after 1.8 s it retries two GOs that the backup fired 900 ms apart. | One cue too many | The same |
| 5 | The main desk loses GO 1 and sends GO 2. The backup then sends both. | Fires 2, 1, 2 | Fires 2 |

**The wrong guess was that a switch needs no timeout.** In 1 and 2 the voters receive the same input as when the main desk has lost
the GO or Stop and is still running. Only the next 500 ms tell them apart. The comparison held every command, which only adds delay;
it did not try a hold of just the commands that are refused now. The patch has a special case instead: a console whose own actions are being
skipped may take over with a GO. That covers [sampled fades](bugs/fade-streams-repeat-grouped-gos.md), but neither 1 nor 2.

Other costs:

- A lost message is masked only if the other console's copy arrives before the next command.
- Two operators who use the desks of a group independently must be 500 ms apart, or the second is refused.
- A panic that the followed console lost still runs, also after that console's next GO.
- As in the merge, a console's own Stop is refused without an alarm if it equals an uncopied one from the start of an outage, at most 5 s earlier.

## Strictness of the tests

- The duplicate checker restates the filter's rules, as the old one does, and trusts the logged interval and fingerprint. It catches a wrong
  implementation, but not a wrong rule: all findings pass it. Only `ConsoleHistoryTest` compares the result with what the desks meant.
  That test does not limit the skipped commands under loss.
- The tests that a lost message is masked now require that it is skipped, which is the intended change. `LostActionOfARandomSequenceRunsInOrderOrIsReported`
  selects its expected state by the filter's own alarm, so it is weaker than its predecessor.
- The test of random GOs with a lost one had been deleted. Its replacement requires the exact sequence of cues and the alarm.
- The timing checker exempts the new refusal, which the duplicate checker checks against the log. The resolution checker loses an exemption.

With the patch, the unit tests of the simulator, voter, sequencer, codec and API pass, as do 300 seeds and the system tests of stored formats
and recorded shows. The whole system suite and the mutants have not run.

## What remains

1. Hold a command that would be refused, in the leader. Refuse it once its console sends the followed console's last command, or that
   console sends another. Run it when that last command is 500 ms old. This should fix findings 1 and 2, and replace the special case for fades.
   It needs rules for the frame of a held command, for a panic behind it and for a change of leader.
2. For finding 3, do not match an unnumbered GO with one from before a command that its console has already copied. Measure the cost first: a GO that
   its console's fade has overtaken would fire twice.
3. For finding 4, try the window of the whole outage only for a console whose last command was a copy or was copied.
4. Turn findings 1 to 4 into assertions, and limit the skipped commands in `ConsoleHistoryTest`.
5. By reading, a late duplicate in an old log has no interval, so its replay can raise `console_command_skipped` for a minute. Test that.
6. Raise the versions of the cue log and the protocol for the new fields. Have the dropped fingerprint reviewed, and run the whole suite and the mutants.
