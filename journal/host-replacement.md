# Replacing a host during a show

## Problem

A spare must take a dead node's name at another address. "Dead" is the operator's guess: the old
host may be cut off or stalled, and return with a running process, a current disk and a valid marker.
With voters A, B and C, and C' in place of C, {A, C} and {B, C'} are both majorities of the names.

## Options

| Option | Result |
| --- | --- |
| Move the IP address | No protocol change, but the returning host has the address too, and both are admitted voters. It also needs root on every spare. |
| Raft membership change | A second protocol, with quorums of changing size, beside `Readmit`, which already lets a name lose its disk. It does nothing for players. |
| A request like a cue | Requests are refused while the sink is down, which is when the sink must be replaced. |
| A logged host generation per name | Chosen. |

A `HostAssignment` entry raises a name's generation by exactly one, so a repeated proposal is harmless.
The top 8 bits of each incarnation are the generation. Every datagram and every `Readmit` already
carries an incarnation, so no message grew, and the cue path gained one integer comparison per
datagram.

## When to shut the old host out

*When the entry is known to be committed* is unsafe. A restarts, knows no commit index, and is elected
by the old C, while C' elects B in the same term.

*When the entry is in the log*, as Raft does for membership, is safe but not live. A follower with an
uncommitted assignment ignores C, so if C is the leader nobody ever truncates that entry. After a
power loss, three voters need all three, but C is ignored and C' never starts.

The rule that is used has only committed facts in it. C' starts only after the assignment has
committed, so a `Readmit` with its generation proves that, even if the `Readmit` is itself
uncommitted. C' counts only once that `Readmit` is on a majority M without the name C. Every later
quorum meets M, so its candidate has the `Readmit`, and so it ignores the old C. The old C lacks the
entry, and M refuses to vote for it. With several replacements, apply this to the earliest admitted
one that a candidate lacks. Each generation has its own data directory and marker, so moving a name
back cannot revive an old disk.

Two details were wrong at first, and were found by reading:

- A voter postpones its ledger by one poll. A candidate could then count a vote before it had read
  the `Readmit`. Only a voter that has a leader postpones now.
- The sink has no `Readmit`. A new leader that did not yet know the commit could open a round with the
  old sink, and reschedule cues that the new one had presented. So release reports are fenced by the
  log, committed or not. That is live, because a leader commits its log.

An old sink that is still running can release one cue that no leader learns of. That is the existing
limit of agreement for a sink that loses power.

## Spreading the address

Players get only a projection of the log, and an idle spare gets none. Pulling from the voters fails
for a node whose known voters have all moved, and for two old voters that still hear each other.
So committed assignments are a grow-only table, and a background thread of each voter, the sink and
each moved node repeats it to every configured address twice a second. There is no acknowledgement to
get out of date, and no traffic before the first replacement. The copy on disk is only a cache: a host
without it is an old host that returns.

## Measured

One run on one busy 8-core machine, 2 surfaces and 3 voters, time of the whole command:

| Command | Time |
| --- | --- |
| Replace a voter, until it is healthy | 73 ms |
| Replace a player, until it is the standby | 142 ms |
| Replace a dead sink, until it presents | 232 ms |
| Restart 8 processes | 754 ms |
| Preflight with the drill | 210 ms |

At 48 surfaces on the idle machine, preflight with the drill took 5.1 s, replacing a player 247 ms and
restarting 101 processes 18.9 s, with 193 takeovers and 0 defective ticks of 2,916.

Ten hosts in network namespaces, with a voter cut off and a player killed, both replaced, both
returning, and a rolling restart: 0 defective ticks of 860, and 1,550 cues with none deferred.

The simulator passed 1,500 seeds with 765 completed replacements. The first version of the scenario
for the returning voter also passed without the `Readmit` rule: the wrongly elected leader committed
its log, shut the old host out and stepped down before the test looked. It now requires that the term
never rises.

## One voter's status was no basis for the refusals

`replace` first decided on one status of the first voter that knew a leader. That failed both ways.

- **It refused wrongly.** From 50 to 150 ms after it is cut off, a leader still leads and reports only
  itself as healthy. The test that replaces an isolated leader failed in 13 of 100 runs, four at once on
  8 cores, but rarely alone. The command now waits for a majority, as the
  rolling restart always did: 0 of 100.
- **It proceeded wrongly,** which was found by reading the same lines. A voter without a link to the
  sink reports no presentation and nobody on air, while the others relay and the show runs. With that one
  link cut, `replace sink` moved a presenting sink. The command now asks the sink and each healthy voter.

| Rejected | Why |
| --- | --- |
| Ask only the leader | The leader stays in office when its own link to the sink is cut. |
| Ask only the voters | This was the first fix. The independent check cut the sink from all of them and replaced a surface's only player: 174 blank ticks. |
| Ask only the sink | The operator's own link to it may be the one that failed. |
| Poll until every check passes | One status from a blank tick has nobody on air, and would pass. The command waits only for positive facts: a majority, a standby. |

That check found three more faults:

| Fault | Outcome |
| --- | --- |
| Two followers were cut off, and a third was replaced within 30 ms, while they still counted as healthy. There was no quorum until the cut healed, in 12 of 12 runs. | Before it stops a voter, a command lets 250 ms pass, so the status includes every earlier failure. No check can cover a later one. |
| `restart` handed over to a drained player, which ends the drain. Its error message assumed that the sink would refuse. | `restart` and the drill refuse. |
| Two `restart` commands at once, for the two players of a surface, blanked 1 or 2 ticks in 4 of 6 runs. | A documented limit. A lock would need a lease in the sink, for two operators who act within one tick. |

The next check found that the standby check had the same window as the majority, and that a search for the
leader, 0.5 s per paused voter, lay between the checks and the proposal. Players now get the 250 ms too, and
the first proposal follows the checks directly. A sink that hears the leader but cannot send is still
refused: the command cannot tell it from one whose only relay does not answer the operator, and stopping it
resolves both.
