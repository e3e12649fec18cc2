# A grouped GO that its console's next GO overtook fired again (partly open)

**Found by** an independent model tester's check of recorded requests: 3 of 191 fired GOs of a group under random faults, of which two were examined.

**Symptom.** The main console's GO 17 ran. The backup's GO 18 arrived before its retry of GO 17, so 18 ran, then 17 again, and the main console's 18 was a duplicate.

**Cause.** A copy [fires again](backup-stop-undoes-go.md) after a new GO of its own console. So this was a regression of that fix.

**Fix.** A copy with its own request id stays a duplicate if its console has since only fired later cues of the list. Nothing fires twice.

The first version also counted a Start of a later cue. An independent model tester showed that a utility cue at the end of the list then hid
the next GO's cue (`CopyFiresAfterALostStartOfALaterCue`).

**Rejected by analysis.** Firing the main console's 18 again repairs the final state, but both cues still run twice. It also
breaks the mirror case, in which the main console's retry is the late one.

**Tests.** `ConsoleGroupTest.CopyThatItsConsolesNextGoOvertookDoesNotFire`, `ConsoleOrderTest.OvertakenCopyDoesNotFireAfterBothConsolesSentTheNextGo`,
and the controls `CopyThatCannotBeARetryFiresAfterALostGoOfALaterCue` and `CopyFiresAfterALostGoOfALaterCueAndALostStop`.

**Open, with no fix in the voters.** The voters receive main 17, backup 18, backup 17 in two histories:

1. The consoles sent 17 and then 18, and the backup's 17 was overtaken. The copy must not fire.
2. They sent 18 and then 17, and the main console's 18 was lost or late. The copy must fire.

Requests have no sequence number, so any rule gets one wrong. The rule takes the likelier one for each kind of console. One with
request ids retries, so it gets 1, and history 2 ends on 18, as in release 91e9335; that is the cost of this fix, which the tester showed in 6 of 6 runs. OSC and MSC lose
datagrams and never retry, so they get 2, and a network that swaps two of their GOs leaves 17.
`KnownBugConsoleOrderTest` shows both.
