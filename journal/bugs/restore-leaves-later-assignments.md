# Hosts that a restore omits keep later replacements (open)

**Found by** an independent model tester of the operator's tools, also in 0.1.0. A node was replaced after the backup, and only the
hosts of the voters and the sink were restored.

| Host that was not restored | Effect |
| --- | --- |
| The players, after the sink had moved | They ignore the restored sink, and every surface stays dark. |
| A spare that ran the sink, and is switched on later | It takes the sink during the show, and every surface is dark. |
| A spare that ran a voter, and is switched on later | It takes that voter, with the lost night's log. In the tester's runs the terms were equal, so those entries replaced 11 acknowledged cues once it led. That loss is [fixed](cold-election-reuses-restored-term.md). |

**Cause.** Every host believes the highest generation that any host announces, even if the log lacks it.

**What changed.** The [procedure](../../docs/operating/failures.md) now includes the other hosts' `replacements.toml` and `data`. With that,
the first case recovered in two runs of two, and the tester's controls of the other two pass.

**Why it is open.** A node must follow an announcement without the log: a cold start needs the moved sink before it has a leader,
and a forced recovery may lose a real replacement. Ignoring announcements would need another way to fence old hosts.

**Test.** `test_spare_does_not_take_a_voter_that_the_log_never_moved`, a strict expected failure.

No fix was tried for the announcements.
