# A grouped GO that its console's next GO overtook fired again

**Found by** an independent model tester's check of recorded requests: 3 of 191 fired GOs of a group under random faults, of which two were examined.

**Symptom.** The main console's GO 17 ran. The backup's GO 18 arrived before its retry of GO 17, so 18 ran, then 17 again, and the main console's 18 was a duplicate.

**Cause.** A copy [fires again](backup-stop-undoes-go.md) after a new GO of its own console. So this was a regression of that fix.

**Fix.** A copy with its own request id stays a duplicate if its console has since only fired the next cues of the list, in order. Nothing fires twice.

**Failed attempt.** The first version counted any later cue. It [left the wrong cue](backward-go-counts-as-overtaken.md) after a lost GO from which
the consoles jumped back, or a lost Start of a utility cue.

**Rejected by analysis.** Firing the main console's 18 again repairs the final state, but both cues still run twice. It also
breaks the mirror case, in which the main console's retry is the late one.

**No merge is exact.** The voters receive main 17, backup 18, backup 17 in two histories:

1. The consoles sent 17 and then 18, and the backup's 17 was overtaken. The copy must not fire.
2. They sent 18 and then 17, and the main console's 18 was lost or late. The copy must fire.

Requests have no sequence number, so any merge gets one wrong.

**Now.** The group [follows one console](../console-groups.md). The backup's 18 and 17 are both refused. In history 1 the main console
then fires 18; in history 2 an alarm names it. The tests are `ConsoleOrderTest.GoThatOvertakesItsConsolesCopyFiresOnceAndRaisesNoAlarm`
and `CommandThatTheFollowedConsoleLostIsReported`.
