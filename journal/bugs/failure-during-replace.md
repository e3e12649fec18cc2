# A failure during `replace` can cost the quorum (partly open)

**Found by** an independent model check of [host replacement](../host-replacement.md).

**Cause.** The old host is shut out when the assignment commits, and the spare counts only after it has copied
the log. While a healthy voter of three is replaced, one more failure stops the cues until it is repaired.
Nothing is lost. If the spare could not reach the voters, that state lasted until the operator repaired it.

**Fix.** Before it replaces a healthy voter, the command has the spare probe the other voters and write to its disk, and refuses
if either fails. The probes run within the 250 ms that the command already waited. A dead voter is replaced without them.

**Cost.** 1.2 s for lost probes if the voter is healthy and another voter or the sink is not.

**Open part.** The window remains while the spare copies the log, and if it fails after the probes. The probes also use
their own port, so they miss a firewall that blocks only the spare's cluster ports. A restart of that voter has a similar
window. Closing it needs a spare that copies the log first and takes over the vote in one step. That is the
membership change which the design rejected, and it was not attempted.

**Tests.** `test_healthy_voter_is_not_replaced_by_a_spare_that_is_cut_off`. The expected failure
`test_quorum_survives_a_failure_while_a_healthy_voter_is_replaced` shows the window: the old voter goes
idle although its successor receives nothing.
