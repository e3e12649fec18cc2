# Simulating sink pairs

## Problem

The [models](sink-pairs-model.md) check the rules of sink pairs one at a time, and without time. The code combines them with the clock, the feed and
failure detection. The [simulator](../docs/internals/simulator.md#sink-pairs) had one sink, whose ticks were the picture.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| When is a tick judged? | One frame and 3 ms after its start, through the verifier's `DisplayMerger`. An excluded sink's output does not advance the display, because its clock may be in an old era. | Merging after the run: the timing checks need the faults of that moment. |
| When may a display be blank? | Never while every fault since the last quiet second lies in one rack or in the voters. A link counts for either end. Otherwise, never while a healthy member is not in doubt, and a doubt has a deadline. | "No recent fault", as for one sink: the loss of a sink would excuse its partner. |
| Where do the invariants read the state? | From the markers, after each poll. | From messages: a sole member proposes and latches without one. |
| Do the default seeds draw pairs? | No; `--sinks` does. | About 1 seed in 1,000 failed, and every change of the core redraws the histories, so 300 seeds in CI would fail often. |

With one sink, 300 seeds gave the same counts of faults, events, ticks and messages before and after the change of the environment. Their faults draw only the
message types that one sink uses, so the new types shift no seed.

## Bugs

| Seed | Symptom | Cause | State |
| --- | --- | --- | --- |
| 48 | No node accepted the first era, in 8% of the seeds. | The era's number was `term << 40`, and a term after a unanimous election has 32 random bits. | Fixed: eras are counted. |
| 27 | A restarted sole member was blank for 500 ms. | Its marker lacked the round in which it had merged the registers. | Fixed |
| 11796 | **A cancel was acknowledged although its target had been shown.** | The `Reschedule` that starts an era has no frame, so no kept cancel seemed late. | Fixed: they are unconfirmed. |
| 770 | A sink crashed. | It restored a player's snapshot beyond its hold, and searched below the log's base. | Fixed |
| 438 | One blank tick after the loss of a sink and a player. | Each sink announces to one slot, and the repair knew only the release at the tick's start. | Fixed |
| 347 | `redundant` was false without a fault. | A delayed status of an ended sink replaced its successor's. | Fixed |
| 137 | `ready` is false for about 1 ms, up to 5 s after a fault. | The leader hands over to the third rack. | Accepted; the checker allows 20 ms. |
| 52, with 4 sinks | The verifier reports `wrong_history_hash`. | A pair of optional surfaces loses its last member, which is cut off and keeps presenting. The design permits that; the verifier did not know it. | The verifier now counts such outputs as blank; the seeds were not run again. |
| Directed | [Late cues while a link of the leader is down or flaps](bugs/late-cues-without-a-leader-link.md) | | Open |
| Directed | Blank surfaces when the witness fails during a burst, with 48 surfaces on the slow network | See below. | Open; only with `CUELOCK_PAIR_ARENA` |

`PairRegressionTest` has the four fixes from seed 11796 on. A seed reproduces only on the commit that found it.

My wrong guesses were in the checker. It judged a blank tick by a sink that had joined after it. It took a cold start's wait for a player for a blank. It took the frame between a first output and its display for an outage. And it missed that
a doubt which ends less than 2 ms before its tick leaves no time to render.

## Seeds

One pair, as the faults above were fixed:

| Seeds | Failed | |
| --- | --- | --- |
| 1 to 600 | 56 | The first runs; mostly the era's number |
| 1 to 1,500 | 7 | |
| 2,000 to 3,499 | 1 | The checker |
| 10,000 to 12,499 | 1 | The cancel |
| 100,000 to 102,999 | 3 | Two of the checker, now fixed. Seed 102320 is open: faults prevented the rig's first release, a member presents at release 0, and a connected player sends no record. I did not trace why. |

The target of 100,000 seeds was not approached: a seed of a pair costs 0.4 to 0.7 s of one core.

With 4 sinks, one batch of 300 seeds had 4 failures: the two above, one of the checker, and one false `redundant`, which I did not trace. No seed ran with 6 sinks.

## Failures at every phase

Five voters, one pair, 100 cues/s, two moving faders and one burst within 20 ms of each fault. A fault lasts 200 ms. There are 31 faults on each network.

| Rig | Network | Cases that pass | Blank surface-ticks | Latest cue of those that pass | The others |
| --- | --- | --- | --- | --- | --- |
| 3 surfaces, bursts of 20, 10 phases | Both | 58 of 62 | 0 | About 88 ms | The leader's links |
| 48 surfaces, bursts of 200, 50 phases | LAN | 27 of 31 | 0 | 82 ms | The leader's links; 96 ms in one phase each when a sink's rack loses 20% |
| The same | Slow | 15 of 31 | 145 | 86 ms | The leader's links; up to 117 ms when a sink's rack fails; blanks when the witness fails or a sink's rack flaps |

No round excluded a sink that had no fault, in any case, nor in 50 bursts without a fault on each network. Of the 16 recovery tests at full size, 2 failed. One has the
witness's blanks. In the other, the clock stepped by 123 µs when its source was lost, and the greatest bound that a sink had sent was 115 µs; I did not trace that.

The witness's blanks are a lost race. In one phase, from the fault:

| ms | Step |
| --- | --- |
| 8.6 | Cutoff; the arbiter has proposed |
| 11.4 to 12.5 | The voters suspect the witness |
| 15.7 | The leader appends the round |
| 21.5 | The arbiter adopts it; meanwhile the voters feed 96 players |
| 24.5 | The first announcements arrive |
| 28.4 | The tick; 3 of 48 surfaces have no new record yet, and their cues end unconfirmed |

## Mutants

| Mutant `pair_*` | Caught by |
| --- | --- |
| `witness_states_no_release`, `members_are_names` | `CancelThatIsKeptAcrossErasIsUnconfirmed`, which was not written for them |
| `display_without_memory`, `display_prefers_greater_sequence` | `ExcludedSinkIsNotShownWhenTheSurvivorMissesTicks` |
| `round_seals_both`, `witness_refuses_late_proposal` | `WitnessLatchesAProposalThatArrivesWithTheSeal`; the second survived 400 seeds |
| `no_peer_adoption` | `ArbiterAdoptsTheRoundOfAMemberInDoubt`; it survived 200 seeds |
| `propose_without_hold` | Every scenario of a pair |
| `stale_tick_release` | Its regression test |
| `admit_early`, `presents_in_doubt`, `sealed_witness_latches` | Seeds 85, 140 and 266 |

A mutant whose restarted arbiter forgets its close survived 400 seeds, and has no scenario. I wrote mutants for counter-examples 2, 5 and 7 of the models, but have no result for them.
None of these four is in `sim/mutations`.
