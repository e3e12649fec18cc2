# Operating and measuring sink pairs

## The restart lock

`restart` held one lock, as a connection to the sink. A rolling restart of a pair ends that connection.

| Option | Result |
| --- | --- |
| Hold the lock on the sink that is not restarting | Two commands can each lock one sink and restart the other. |
| Hold it on the leader | The voters must stay restartable without a leader, and the leader restarts too. |
| Hold it on both sinks of the first pair, and take both again after a sink has restarted | Chosen. A second command needs every lock that answers, and one is always held. |

## Forced recovery with a leader

The leader keeps a pair's last member, so the partner of a dead sole member stays dark although the voters are healthy. `recover` used to stop
at "no recovery is needed". Its first test also found that the planner ignored the force if the dead member had answered the current request.

## The fault scenarios

Targets are selected by role, because the arbiter and the leader move: a rotation by name can hit the same role in every trial.

The first version opened 400 connections before each trial, each with a status request. On the emulated slow network with 12 surfaces on 8 shared cores,
that blanked ticks before the fault: neither sink had any record. They disappeared with 48 connections.

| Network, 12 surfaces, 4 phases | Trials | Blank ticks | Exclusions without a fault |
| --- | --- | --- | --- |
| Loopback, all nine scenarios | 88 | 0 | 0 |
| Slow: `sink_kill` | 8 | 0 | 0 |
| Slow: `sink_only_receives` | 8 | 3 | 0 |
| Slow: `rack_kill` | 12 | 2 | 0 |
| Slow: `rack_flapping` | 12 | 2 | 0 |

The host was heavily loaded by other programs. In the three ticks that were blank on every surface, the survivor was still in doubt, or the players'
records lacked the release that it had just learned.
