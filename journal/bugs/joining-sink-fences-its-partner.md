# A joining sink fences its cut-off partner (open)

**Found by** a random seed, with six sinks. One sink of a pair reached its players but no voter or other sink, and the other restarted
without its marker. About 1 default seed in 6,000 fails by it, with "is blank although a player is connected to a member".

**Cause.** One round excludes the restarted sink's former identity, which raises the pair's epoch. The cut-off member never hears of it.
The next round admits the restarted sink at once, because its partner is suspect. It asserts the epoch on adoption, so the display
ignores the partner's picture a tick or two before the newcomer has one. No wrong frame is shown.

**Possible fix, not tried.** A sink that has just joined could delay the assertion until its first output, as long as its partner is a
member: no release is possible without that partner's hold, and so without its assertion. This changes the protocol and needs the model.

**Test.** `KnownBugJoiningSinkTest.DoesNotFenceItsCutOffPartnerBeforeItPresents`.
