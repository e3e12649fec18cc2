# `redundant` ignored the links that only a new leader needs

**Found by** an independent model tester of the core. The last release has it too.

**Symptom.** The link between the two followers was cut, or their datagrams to the sink were dropped. Every node reported `redundant` with no alarm, but
after the leader's crash every cue was refused. Preflight tests those links.

**Cause.** A voter's health is what the leader sees of it. Followers exchange no regular messages.

**Fix.** Every voter and sink sends the others a `LinkReport` every 100 ms, with the nodes whose reports it receives. A link has failed if its receiver
misses, for 8 intervals, a node that another one hears. `redundant` requires that, without any one voter, some voter has two-way links to a majority, and
through that majority to each sink. So one cut link among 5 voters raises `link_down`, but the rig stays redundant. It costs a sink 100 datagrams a second.

**Rejected.** Probes inside `Voter`, with results in the replies to the leader: the status of each node would depend on the leader's links, and
monitoring would become part of consensus. The reports are in the daemon, so the simulator's status still ignores these links.

**Tests.** `LinkMonitorTest` and `test_follower_links.py` replace the expected failure in the simulator.
