# The clock and the registers of sink pairs

## Problem

A single sink's oscillator defines show time, and the sink alone decides whether a mute is in effect. A display switches between two sinks on
any tick, so both must close it at the same time and with the same mute, also after the loss of the voters and of either sink.
[The model](sink-pairs-model.md) fixes the safety rules (counter-examples 8 to 12) but has no time in it. This page has the decisions that time forced.
[The manual](../docs/internals/clock.md) has the result. All numbers are from the simulator, whose oscillators differ by up to 400 ppm.

## Decisions

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| How do eras of pairs compare? | The round carries a `clock_generation`, which takes the place of the host generation. Bounds, register versions and markers keep their formats and comparisons. | A new field in each of them |
| At which rate does a new arbiter run? | That of its own oscillator. Followers keep their offset, double their bound and measure the rate again. | The estimated rate: its error adds up over each change of the source, and can exceed the 500 ppm that every estimator assumes |
| When does a follower discard its rate? | When the source's incarnation changes | When the rank changes, which is in every round, although the arbiter rarely changes |
| Which sink does a player follow? | Both. The estimator prefers the tighter bound, and the rank excludes a stale one. | One with a failover timer, which adds a state and a delay |
| What error does a sink report without a source? | At most 2.5 ms | The true bound, which grows until no restarted player can lock (mutant `clock_error_unlimited`, within 3 minutes). Zero, with which the two sinks' samples exclude each other and players step between them. |
| How does a follower correct backwards? | Its time stands still | Slewing, which needs a second rate and is slower. A step, after which a cutoff that has passed is open again. |
| Where does an era with markers start? | At the latest tick of all markers, and only if every sink has one | At the arbiter's, which is behind a partner that outlived it (mutant `era_ignores_partner_marker`) |
| How long does a command wait for a silent member? | 150 ms, and then 10 ms until that member replies again | 150 ms each time: commands are sequential, so 48 takeovers would take 7 s |
| What if a joining member reaches no merged one? | It presents after 500 ms with the copies that it has | Waiting: a pair whose other member died with the quorum would stay blank |

`ClockSearch` is the start procedure of a single sink, extracted so that a pair's arbiter uses the same rule for the start of an era. A sink that is not the source
has a `ClockFollower`, like every other node.

## Wrong guesses

- I packed the era's round into the generation as `term * 2^40 + index`. A term has its own generation in the upper bits, so that overflowed after a unanimous election.
  The leader now numbers the eras.
- The model says that stale reports do no harm. With two pairs, the leader appended a second era 1 ms after the first, from reports that preceded it. The arbiter dropped its running clock, found no
  other, and the first start of the rig was muted. Its own clock now counts as a running node.
- A source that becomes a follower kept its error bound of 0, so its first sample was a step. It now starts from 1 ms.
- The other sinks learned of a new era only with their next probe, up to 20 ms later, and the leader excludes a member that lacks the time for 10 ms. The arbiter now prompts them.

## Results

`pair_clock_test.cpp` and `pair_register_test.cpp` run with 2 and 4 sinks, and assert these limits.

| Scenario | Limit |
| --- | --- |
| 2 minutes without voters, also with the link between the sinks cut | The sinks begin a tick within 1 ms of each other |
| 10 consecutive losses of the source | The same; no estimate leaves its bound, and no tick is blank |
| 3 minutes without the source and the voters, then each player restarts | Within 3 ms; no blank tick |
| An excluded source that its players still hear drifts by 4 ms | No other node steps |
| A mute or restore through any voter or sink | Confirmed by every sink within 30 ms |

Each of the nine mutants for these rules fails at least one of those scenarios.

## Open

- A node without the time takes any, so a voter that restarts can follow an excluded sink until the next reply of a higher rank.
- A skip of the source reaches the other sinks with their next probe, so two eras can be on the displays for up to 20 ms. No simulator scenario reaches a skip with pairs; a unit test does.
- A voter that is cut off together with an excluded sink acknowledges a command, and names every real member as unconfirmed.
- A rig cannot return from pairs to one sink with its data: its nodes would ignore the lower generation.
