# A model of sink pairs

## Problem

A dead sink darkens the stage. The planned design gives each group of surfaces a pair of sinks, and a display that selects one
of them. One sink, the arbiter, proposes a release when every member holds it; another, the witness, latches it. A first model
of that design had one cue, committed rounds only, and no power loss, mute or clock. Five [Spin models](../spec/README.md#sink-pairs)
add those. The design is not built yet; [the rules that passed](#the-rules-that-passed) are its specification.

The core of the draft held: hold, propose, latch, close, seal and the display's epoch. The counter-examples are at its edges.
I derived most of them by reading the draft, modelled the corrected rule, and confirmed each with the variant named here.

## Counter-examples against the draft

A is the arbiter and W the witness. M and N are *plain* members, with neither role. Where the draft is silent or ambiguous (3, 4, 6, 7,
9, 13, 14 and 16), the second column has its most direct implementation.

### Wrong pictures and lost cues

| # | The draft | Counter-example | Correction | Variant |
| --- | --- | --- | --- | --- |
| 1 | The marker records holds, proposals, latches and seals. | A closes its round on a timeout, and M ends its doubt. A restarts, receives M's old hold and proposes. M omits the cue: a skip. | The marker records the close too. | `MARKER_OMITS_CLOSE` |
| 2 | If A and W are lost, a member that can be sealed reports what it learned was released. | W latches, and the cue is shown and acknowledged. A and W lose their markers before M hears. The leader moves the cue. | M reports its *hold*, and those cues keep their frames, unless a new leader has replaced them. | `MEMBER_REPORTS_RELEASE`, `KEEP_BY_INDEX` |
| 3 | One sealed member suffices. | M reports a hold. N has presented the frame without the cue. The kept cue is a skip. | Seal every surviving member, and keep the least hold. | `SEAL_ONE_MEMBER` |
| 4 | Any member accepts the arbiter's close. | M reports its hold, then receives the lost A's delayed close and presents without the kept cue. | A sealed plain member ignores a close. | `SEALED_MEMBER_ACCEPTS_CLOSE` |
| 5 | Kept cues are recorded as released. | One pair adopts the entry and shows the cue. The other pair's display still shows an excluded sink, because its member has not yet asserted the epoch: a split. | `kept` is a second index. Its cues are in doubt until the new round latches them, and later entries inherit it. | `KEPT_IS_RELEASED`, `KEPT_IS_NOT_INHERITED` |
| 6 | As with one sink, the last presented tick and its release show what a lost sink had not released. | A closes a tick in doubt, with the old release, while W has latched. Or the tick belongs to an earlier round. The leader moves a cue that was shown. | Only a tick without doubt counts, and only for the round in which it was presented. | `EVIDENCE_IN_DOUBT`, `EVIDENCE_OF_EARLIER_ROUND` |
| 7 | A sealed sink reports what it proposed, even if it has not adopted the sealed round. | W was sealed first, so A's proposal in round 0 is void. A is sealed for round 1 and reports that proposal. It counts as released, without holds in round 1: a skip. | A sink that has not adopted the round reports nothing. | `REPORT_EARLIER_ROUND` |
| 8 | A joining sink merges the registers first. | It merges. A mute is then acknowledged by the old members. It joins, and shows a picture when its partner misses a tick. | It merges from a merged member that has *already adopted* the round in which it joined, each time that it joins. | `MERGE_BEFORE_JOINING`, `MERGE_FROM_UNMERGED`, `REJOIN_WITHOUT_MERGE` |
| 9 | A command is acknowledged once every member has it. | The log excludes the main. The backup has the mute but has not asserted the new epoch. It misses a tick, and the display shows the main's picture. | Replies carry the adopted round, and all members of one round must reply in it. | `REPLY_WITHOUT_ROUND` |
| 10 | The sink that a committed entry names starts an era if it finds no locked node. | It restarts in a partition and starts an era, while its partner continues the old one. The display alternates between them. | An entry permits one start, which the marker records. | `RESTART_STARTS_ERA` |
| 11 | The same. | One pair starts the new era while another still presents the old one. | The arbiter starts it only after every member has adopted the entry. | `START_BEFORE_ADOPTION` |
| 12 | A starting sink takes the time from any locked node. | That node has missed an era, and the sink presents the old one. | The entry names the era, and a sink presents only in it. | `PRESENT_ANY_ERA` |

### Blank surfaces

| # | The draft | Counter-example | Correction | Variant |
| --- | --- | --- | --- | --- |
| 13 | Sinks adopt committed entries, from the voters. | M adopts round 1 and holds. The voters die before A has adopted it. Nobody can close the round, so the loss of voters alone blanks M for good. | Sinks pass adopted entries to each other. | `NO_PEER_ADOPTION` |
| 14 | A sink promises never to act in a round that it has not adopted. The obvious code is one number, with a seal for all rounds up to it. | A is sealed. The uncommitted round 1 makes W the arbiter, and a new leader seals that round. W stops latching in round 0, and the voters die. | A promise takes effect only on adoption. | `PROMISE_STOPS_LATCH` |
| 15 | Joining does not raise the epoch, so it cannot fence the partner. | A sink is removed and admitted again, or replaced in one entry. It asserts the raised epoch before its partner has adopted it, and has no picture yet. | Admit a sink only after a partner that stays has asserted the pair's epoch. | `ADMIT_EARLY` |
| 16 | A player's hold at either sink counts, and an announcement carries the entries after the last hold. | Only the main heard the hold. The backup's announcement starts at an older one and overflows its datagram. | It carries the *last* entries that fit. | `ANNOUNCE_FROM_OWN_HOLD` |

One more needs no model. The draft admits only locked sinks, and lets only a named sink start an era, so no sink could be
admitted after a power loss of the rig. An entry that starts an era names unlocked sinks.

### Limits that the draft does not state

| Limit | Variant |
| --- | --- |
| The leader seals the witness because it suspects a live arbiter, and the quorum is lost before any sink adopts the entry. Members in doubt stay blank although every sink runs. An [optional rule](#release) removes this. | `LIMIT_SEALED_WITNESS` |
| If the arbiter and the witness were both sealed in that round, no rule can: either report may be in the log. | `LIMIT_BOTH_SEALED` |
| Safety needs a clock once a member is excluded. If the arbiter's is behind the excluded sink's by more than the time from cutoff to presentation, it releases a cue for a frame that the display has shown. The first model missed this, because all its sinks closed a frame in one step. Without exclusions, 4 sinks and one new round pass with any clocks. | `LIMIT_SLOW_ARBITER_CLOCK` |
| A kept cue is a skip if a lost or excluded sink showed its frame without it. One sink has the same limit. | `LIMIT_KEPT_CUE` |
| A member that a mute's answer names as unreachable shows its picture whenever its partner misses a tick. | `LIMIT_UNREACHABLE_MEMBER` |
| If no merged member survives, the voters' copies may lack an acknowledged mute. | `LIMIT_NO_MERGED_MEMBER` |
| The displayed player epoch can fall where the selected sink changes. | `LIMIT_ONE_EPOCH` |

## Wrong guesses

- I expected a new era to need a new epoch for every pair. The variant without that passed: a member that adopts the entry stops
  presenting the old era anyway. The rule is deleted.
- I first modelled recovery as a leader that may try any entry. That step is always enabled, so the search could never have
  reported a state in which the sinks wait for good. Recovery now appends one fixed entry, and asserts that it is permitted.
- Counter-example 5 took 4.1 million states with lost markers, because it needs an earlier exclusion. Letting the operator declare
  running sinks off air finds it in 93,000, and also checks that case.
- A search of 4 sinks, 2 rounds and wrong clocks was stopped, unfinished, after 36 million states. So was one of 4 sinks, 2 rounds and
  2 lost markers after 18 million. Neither had found a violation.

## The rules that passed

A *round* is the log position of a `Reschedule`. Rounds compare as positions. An index in a message of a round refers to the log of
that round's leader. Any message may be lost, delayed or repeated; its sender repeats it while it matters.

### State

| `Reschedule` field | Meaning |
| --- | --- |
| `members` | For each sink that is a member: its member id, and `joined_round`, since which that id has been a member without a gap |
| `arbiter`, `witness` | Two members, or the same one if there is no other |
| `epoch`, per pair | This round if the entry removes or replaces a member id of the pair; otherwise inherited |
| `release` | Entries up to this index are released |
| `kept` | At least `release`. Entries up to this index keep their frames. Later ones move or are refused, as today. |
| `era` | The round that started the era; inherited unless this one does |

| Marker field | Meaning |
| --- | --- |
| `member_id` | Random, and new whenever the marker is lost |
| `round` | The adopted entry, with all its fields |
| `release` | The highest index known to be released |
| `held` | At least `release`. The entries between them are *undecided*; their earliest frame is `doubt_frame`. |
| `proposal`, `is_closed` | The arbiter's |
| `is_sealed` | In `round` |
| `promised_round` | The highest sealed round that the sink has not adopted |
| `closed_tick`, `has_started_era`, `merged_round` | See below |

Each change is in the marker before any message or output that depends on it. A sink is a **member** if its adopted entry names
its id. Only members hold, propose, latch, close, assert or present. Except for `Seal` and the entry itself, a sink acts only on
messages of its adopted round.

### Release

| Step | Guard | Effect |
| --- | --- | --- |
| Hold index k | Not sealed. It has the entries, and entry k has the round's term. **Every** entry in (`held`, k] has a frame above `closed_tick`. | `held` = k. Send `Hold(round, k, doubt_frame)` to the arbiter. |
| Propose k | The arbiter, not sealed and not closed. k is committed and, as today, not below the round's entry. Every member, itself included, has sent a hold of at least k in this round. The surfaces [permit](#players) k. It is before the cutoff of every entry in (max(`proposal`, `kept`), k]. | `proposal` = k. Send `Propose(round, k)` to the witness. A sole member latches at once. |
| Latch | The witness, not sealed, on `Propose(round, k)`, however late | `release` = k. Send `Released(round, k)` to all. |
| Learn | `Released(round, k)` | `release` = k. Only now tell players, or confirm a cue. |
| Close | The arbiter, at any time: on a missed cutoff, on a hold's timeout, when sealed | `is_closed`; `held` = max(`proposal`, `kept`). Send `Closed(round, proposal)` to all, and again in answer to each hold. |
| Accept a close | `Closed(round, p)`, unless this is a sealed plain member | `held` = min(`held`, max(p, `kept`, `release`)) |
| Withdraw (optional) | The arbiter, not sealed, learns that the witness is sealed in this round with release l < `proposal` | `proposal` = l, then close. |
| Close tick t | A member, [locked](#clock) and [merged](#registers) | Blank if `doubt_frame` ≤ t; otherwise the picture of `release`. The output carries the pair's epoch. |

A member repeats its hold while it is in doubt. It may hold again after a close, and is then in doubt until the next `Closed`.

### Rounds

| Step | Guard | Effect |
| --- | --- | --- |
| `Seal(R)`, R is adopted | | `is_sealed`; the arbiter also closes. Report the id, R, max(`release`, `proposal`) and `held`. |
| `Seal(R)`, R is higher | | `promised_round` = max(`promised_round`, R). Report the id and R, with no release and no hold. Keep acting in the adopted round. |
| Adopt R | R is committed and above `round`. It comes from a voter or from any sink that has adopted it. Rounds may be skipped. | `release` = `proposal` = R.`release`; `held` = R.`kept`; not closed; `is_sealed` = (R ≤ `promised_round`). A member asserts its pair's epoch, and only then sends holds. Its first covers `kept`, even for closed frames. Any other sink stops presenting. |

A sink that receives a message of a higher round fetches that entry from the sender. One that receives a message of a lower round
sends its own entry.

To append a `Reschedule`, the leader takes P, the last one **in its log**, committed or not, and needs one of these. A report
counts only if it names P and the id that P names.

| Case | Seal | New `release` | New `kept` |
| --- | --- | --- | --- |
| Ordinary | P's arbiter | max(P.`release`, the report) | max(P.`kept`, `release`) |
| The arbiter is suspect or has lost its marker | P's witness | The same | The same |
| Both have lost their markers or are declared off air | Every other member of P, except those that have lost their markers or are declared off air. The latter are excluded. | max(P.`release`, the reports) | max(P.`kept`, `release`, bound) |

Otherwise it waits. The *bound* is the least reported hold, where no hold counts as 0; with no report it is the end of the log. It
is at most the last index of P's term in the leader's log. It is also below any entry whose frame a member of P presented in
round P, without doubt and without that entry.

- Every pair keeps at least one member.
- If a sink joins a pair in which a member stays, the entry removes none from that pair, and the staying member has asserted the
  pair's epoch.
- A cancel that would move to or past its target's frame is refused, as today.
- Seal the witness only when the arbiter cannot be sealed. That is not needed for safety, only to survive the loss of the quorum.

### Display

It keeps the highest epoch that a member has asserted, and ignores outputs of a lower one. It shows the main's picture, else
the backup's, else a blank. It is muted if either current output is. An assertion counts even if its sink never puts out a tick.

### Players

- A player keeps one fence per sink, and takes the higher of the two sinks' releases.
- A surface permits index k if **either** member of its pair finds that it [holds k or can take it from an announcement](release-holds-model.md),
  or if **every** member finds it dark. A member's own hold does not wait for its players, or a sink that cannot hear them would block all cues.
- Each sink's announcement carries the entries after the player's last hold at that sink or, if those exceed a datagram, the last ones that fit.

### Registers

- A reply to a command carries the sender's id and adopted round. The answer names no sink only if all members of one round have replied in that round.
- A member is **merged** if `merged_round` ≥ its `joined_round`. Until then it puts out nothing, but does reply to commands.
- A merged member's copy of the registers carries its adopted round. The receiver merges it, and raises `merged_round` to that round.
- If no merged member is left, a member must settle for the voters' copies.

### Clock

- An estimate has an era and a rank, which is the round of the source that it follows. Replies carry both, whoever sends them.
- A node without the time takes any. Otherwise it changes its source only for a higher rank.
- A sink is **locked** if its estimate's era is that of its adopted round. A locked arbiter whose rank is not above its round is the source, with that round as rank.
- If no sink has the time, the leader appends an entry that starts an era. Stale reports do no harm. Its arbiter starts the era once every member has reported
  the adoption, and only once: `has_started_era`. If the time is lost again, that takes another entry.

## What remains unchecked

- The five models are separate. A hold's dependence on the clock, a joiner's wait for the registers and the players' part in a proposal do not appear in the release model.
- The searches have at most 3 entries with 2 sinks and 2 with 4, and at most 3 cues. With 4 sinks, roles move only when their sink leaves.
- A new leader can replace only the last cue. That a member must hold only entries of its round's term is argument.
- Proposals may be any prefix, so the rule that a release includes its round's `Reschedule` is checked only for one sink. So are outcomes and answers.
- Unanimous and forced elections, which can lose committed rounds. A sink's status would have to report its round and its proposal, not only its release.
- Stale markers, surfaces out of service and their return, drains, and the versions of registers across eras and sources.
- Time: failure detection, timeouts, error bounds, and the start time of an era. `doubt_ends` shows that the sinks can resume, not how soon.
- The display's memory is perfect. In the frame logs an assertion needs its show time, and applies to the ticks that start after it. A restarted sink must log it again,
  from its marker. A power loss can drop it after the hold was sent, and the merged logs would then show an excluded sink.
