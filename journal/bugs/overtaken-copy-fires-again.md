# Open: a grouped GO that its console's next GO overtook fires again

**Found by** an independent model tester's check of recorded requests: 3 of 191 fired GOs of a group under random faults, of which two were examined.

**Symptom.** The main console's GO 17 ran. The backup's GO 18 arrived before its retry of GO 17, so 18 ran, then 17 again, and the main console's 18 was a duplicate.

**Cause.** A copy [fires again](backup-stop-undoes-go.md) after a new GO of its own console. So this is a regression of that fix.

**Why it is open.** The first three requests equal those of the fixed bug, where the main console's first GO is lost: main B, backup A, backup B. There B must fire again.
Requests have no sequence number that tells the two apart. The fix stays, because one lost datagram caused the old bug, whereas this one needs a console whose commands change order.
Firing the later copy of 18 again, which would correct the final state, was not attempted.

**Expected failure.** `KnownBugConsoleGroupTest.CopyThatItsConsolesNextGoOvertookDoesNotFire`.
