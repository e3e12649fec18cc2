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
| Do the default seeds draw pairs? | 5 of 7 do. CI runs 210 seeds, which cost as much as 300 with one sink. | At first none did: about 1 seed in 1,000 failed, and every change of the core redraws the histories. |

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
| 137 | `ready` is false for about 1 ms, up to 5 s after a fault. | The leader hands over to the third rack. | Accepted. The checker first allowed 20 ms after every handover; now one handover per fault, within 6 s, and it checks 12 ms later. |
| 52, with 4 sinks | The verifier reports `wrong_history_hash`. | A pair of optional surfaces loses its last member, which is cut off and keeps presenting. The design permits that; the verifier did not know it. | The verifier now counts such outputs as blank; the seeds were not run again. |
| 94, 20078, 20313 | **[A fader move from an outage replaced a later one](bugs/outage-reorders-fader-moves.md)** | | Fixed |
| 10526, 11301, and by its symptom 102320 | Blank ticks before the first release. | A player that missed its first update renders nothing, and a member presented at release 0. | Fixed |
| 1451, 20746 | A lossy sole voter blanked a surface that was optional or out of service. | A suspicion of 5 ms took the pair's last member. | Fixed: it stays for 100 ms. |
| 21858 | A proposal without a hold. | The arbiter withdrew to the witness's release, which an earlier round had made and was higher. The entry was released, so no picture was wrong. | Fixed |
| 22614 | An excluded pair presented mismatches. | A restarted sink adopted the pair's old round and passed on a later release in it. | Fixed: a release above its hold stops a member. |
| 11727 | A healthy sink was excluded 1.6 s after a fault. | Two delayed `SinkObservation` messages counted as current. | They need a send time. |
| 51313 | One blank tick after a doubt that ended 2.6 ms before it. | A sink announces to one slot, and its last repair for the other had passed. | Fixed: so late, it announces to both. |
| Directed | After a lost pair had left service, the next cue was 0.7 s late. | The backoff of the missed cutoffs outlived their cause. | Fixed: an exclusion resets it. |
| Directed | A cue took 188 ms while the leader's rack lost 20%. | Seven copies of a forwarded request were lost, each after a longer backoff, and the leader held all later ones. | Fixed: the oldest has no backoff. |
| Directed | [Late cues while a link of the leader is down or flaps](bugs/late-cues-without-a-leader-link.md) | | Fixed |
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
| 100,000 to 102,999 | 3 | Two of the checker, now fixed. Seed 102320 is in the table above. |

The target of 100,000 seeds was not approached: a seed of a pair costs 0.4 to 0.7 s of one core.

With 4 sinks, one batch of 300 seeds had 4 failures: the two above, one of the checker, and one false `redundant`, which I did not trace.

Later sweeps drew 2, 4 and 6 sinks. They found the nine seeds from 1451 to 22614 above, in about 8,000. After their fixes, seed 51313 was the one failure in about 6,000.

A faster simulator gave little. Its profile is flat: no function has over 5%, and allocation has 13%. Link-time and profile-guided optimisation with mimalloc took 20 seeds of one pair
from 15.2 to 12.1 s, which does not repay a build of several minutes per fix.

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
| `witness_states_no_release` | `WitnessStaysInDoubtAboutAProposalThatItHasMissed` |
| `members_are_names` | `WitnessThatHasLostItsMarkerLatchesNothing` |
| `round_seals_both` | `NewLeaderLeavesTheWitnessUnsealed`. The next row's test no longer caught it: an arbiter that closes by itself needs no seal. |
| `display_without_memory`, `display_prefers_greater_sequence` | `ExcludedSinkIsNotShownWhenTheSurvivorMissesTicks` |
| `witness_refuses_late_proposal` | `WitnessLatchesAProposalThatArrivesWithTheSeal`; it survived 400 seeds |
| `no_peer_adoption` | `ArbiterAdoptsTheRoundOfAMemberInDoubt`; it survived 200 seeds |
| `propose_without_hold` | Every scenario of a pair |
| `stale_tick_release` | Its regression test |
| `admit_early`, `presents_in_doubt`, `sealed_witness_latches` | Seeds 85, 140 and 266 |

A hunk that only adds lines applies at its line number, wherever the code has moved. `witness_states_no_release`, `no_fence` and `release_without_marker` had drifted into other functions, and
`scripts/mutate --check` accepted them. It now refuses such hunks.

A mutant whose restarted arbiter forgets its close survived 400 seeds, and has no scenario. I wrote mutants for counter-examples 2, 5 and 7 of the models, but have no result for them.
None of these four is in `sim/mutations`.
