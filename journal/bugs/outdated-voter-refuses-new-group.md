# A lagging voter called a new group invalid

**Found by.** A model reviewer of sporadic test failures.

**Symptom.** A request named a surface group that an acknowledged load had added, and got `invalid_request`.

**Cause.** A voter checked names against its own copy of the show.

**Fix.** Before it refuses an unknown surface name, the voter asks a majority for their last load. If it lacked one, or
has no majority, it answers 503 and the client retries. The request is refused either way, so later ones need not wait.

**Rejected.** Forwarding unknown names would turn every typing error into a logged, final refusal that names no field.

**Cost.** A typing error in a surface name takes one round trip between the voters, and gets `no_quorum` without them.
OSC [holds the command](osc-refuses-new-group.md) instead.

**Test.** `test_new_group_is_not_refused_as_invalid`,
`DispatchTest.GivesNoFinalRefusalForAGroupThatThisVoterDoesNotKnow`
