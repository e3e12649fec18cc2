# A sink with a valid marker stayed dark without a quorum (partly open)

Fixed if most players run, or one voter and [half of them](isolated-sink-starts-era.md). A regression from [the check for stale markers](stale-sink-marker.md), found by an
independent model tester of the core.

**Symptom.** Every process was killed. The sink and the players restarted, with one voter of three or with none, and the sink did not present.

**Cause.** Only a running clock or a majority of the voters confirmed a marker, with no timeout.

**Fix.** After 500 ms, one voter and half of the players suffice, or most of the players, if none knows of a later tick. For that, each player keeps a
marker with the era and the last tick that it has heard of. One player that took part in a later run reveals a stale marker,
even against a voter that missed that run.

The sink then probes each other voter before it gives that voter the time. If one knows of a later tick, the sink discards the marker and
restarts in a new, muted era. After a run of under 20 s it used to inherit the rewound clock from the players again. Now it takes no clock that
is over 100 ms before a tick that some node knows to have been presented.

**Failed attempt.** The first version needed no voter if the status change time of `cluster.toml` was the one in the marker. A model tester
ran one night on a second host with the sink's address, which changes no file, and the sink rewound the clock on its return.

**Regression.** At first [one player sufficed](one-player-confirms-restart.md). A model tester restarted the sink and one player while they were cut off from a running show, which
the sink then muted and rewound. A player on the sink's former host also [confirmed its stale marker](one-player-confirms-stale-marker.md).

**What cannot be decided.** Take two histories in which every process has restarted. In one, the sink's marker is current. In the other, a sink
has since run on another host, and each node that now answers has either missed that run or is a player that has rebooted. Every such node
has the same state in both, so the sink must act the same in both. It either stays dark with a current marker or starts from a stale one.
`KnownBugStaleStateTest` has both sides:

- With no voter and the markers of at most half of the players, it stays dark. Its outputs would be muted anyway, and a rewound clock is worse.
- If all of its witnesses have missed the later run, it repeats muted ticks until a voter of that run starts.

A player's disk would survive a reboot, and so would narrow both cases. But players write nothing else to it, and the second case would remain.

**Cost.** 500 ms before the first tick of such a start, and one marker file per player. A sink whose players have mostly returned to former hosts with it
is now in the second case even without a voter; before, it stayed dark.

**Tests.** `SinkWithItsMarkerNeedsNoVoterAfterEveryProcessHasRestarted`, `SinkWithItsMarkerNeedsNoQuorumAfterEveryProcessHasRestarted`,
`SinkThatRestartsWithOnePlayerWhileCutOffInheritsTheClock`, `PlayerOfTheOldHostConfirmsNoStaleMarker`,
`OneVoterRevealsAStaleMarker`, `PlayerRevealsAStaleMarkerThatAnOutdatedVoterConfirms` and `ClockIsCorrectedAfterAShortRunOnAnotherHost`.
