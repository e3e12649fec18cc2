# Sink pairs as the default

**Problem.** With one sink by default, the first rig that anybody made had a single point of failure, and the demo hid the pairs.

**Decision.** `init`, `demo`, `bench` and `cuelock-trial` create a pair per 32 surfaces. A rig file still names its sinks, and an existing cluster keeps its one.

The design had 48 per pair. In the simulated tour rig of 128 surfaces, with 15 bursts at the worst phases, 16 per pair had 97.3% of the cues on time, 32 had
100%, 43 had 95.7%, and 48 had 71.6% with blank ticks. On the emulator with 48 surfaces and two networks, one pair had 91.7% and two had 99.9%.

Before the change, every command was run by hand on one pair and on three, and in these situations:

| Situation | One pair | Three pairs |
| --- | --- | --- |
| First start without one sink | Ready in 0.3 s | The same |
| First start without a pair | Not tried | The other surfaces take cues. Ready once its surfaces are disabled. |
| Every process restarts, or every host reboots, with one or both sinks of a pair erased | Redundant in 0.3 s | The same |
| Every process restarts without one sink | Ready in 0.3 s | The same |
| Every host reboots without `sink` or `sink-1` | Dark until `recover --force` | The same, on every pair |
| A restart or reboot without a pair | Dark | Every pair is dark until `recover --force` |
| A pair fails during the show | Dark | The others keep playing. No cue runs until all of its surfaces are disabled. |

The wait after a reboot follows from the release rules: the others have lost their markers, and the absent sink may be cut off and presenting. The alarm
said that the sinks would rejoin by themselves; it now names the sink and the command.

**Found and fixed.** After the loss of a pair, each `surface disable` but the last was `unconfirmed`, after 9.6 s. The command now takes a sink's name,
and sends a group's requests at once. A sink's status had the outputs and the players of its own pair only, and a clock error of 0. Sinks now send both reports to each other, as they do
to the voters. Each sends only its own pair's players, or the pairs would keep a dead player's row fresh. The figures `sink_in` and `sink_out`, which
`bench/compare_commits.py` reads, were missing with pairs.
