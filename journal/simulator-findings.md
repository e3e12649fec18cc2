# What the simulator found

The state machines met the simulator before they had ever run. Seeds name the commit just before
each fix; any later change to the code changes what a seed does. Each defect has a scenario in
`tests/unit/sim/regression_test.cpp` that fails without its fix.

## Defects

**1. A new cluster never presented** (every seed). A release needed a ready player, a player sent
records only after it had adopted a release, and no surface could be dark before presentation. Making
players send records for release 0 is not enough: after a power loss, one surface without players
would still block the first release and so keep the whole stage dark. Skipping the holds until
presentation would have let cues run on only some surfaces. Instead, a sink that is not presenting
treats a surface without a ready player as dark after 100 ms.

**2. A follower with a conflicting suffix never caught up** (seeds 182 and 191; 1% of seeds). The
heartbeat was rejected with "resend after my last index", and that resend was rejected with "step
behind the conflict". The leader ignored a second rewind within 1 ms, so on a network with a shorter
round trip it never stepped back. A rewind to below the window is now always taken.

**3. Cues were late for seconds after a fault had ended** (seed 2523). The reschedule backoff reached
255 frames, and new cues queue behind a `Reschedule`. Letting them overtake it would make each of
them miss on a slow disk and restart the round. The backoff is now at most 800 ms, which is within
the default `max_delay_frames` at 60 fps. The cost: while a commit takes longer than that, cues are
refused as too late.

**4. A delayed message replaced newer state** (seeds 735 and 6076). The symptom looked harmless: a
status that was wrong until the next heartbeat. The same flaw in `ReleaseReport` gave a final
"surface dark" refusal for a surface that was on air. `SinkStatus` now carries its time, and
`AppendRequest`, `ReleaseRequest` and `ReleaseReport` a sequence number.

**5. The show clock went back after a reboot** (no seed; suspected from the code, then scripted). A
sink without marker or disk took the time from the first node that answered, which could be a player
that had been cut off during a change of era. The clock fell behind the log's frames, and every cue
was refused as too late. Also, only the leader was sure to have stored a new era's limit, so a second
power loss could repeat ticks. Followers now store the leader's era and limit with its entries, and a
sink without a marker waits for a majority.

**6. A connected player went blank** (seeds 9558 and 11821). While a release was delayed, the player
polled for it and backed off to one fetch in 25 ms. When the sink then announced entries that the
player lacked, the fetch waited for that timer. A new gap now resets the backoff.

**7. The stage stayed dark after a reboot** (4 of 600 seeds, introduced with deferred delivery). The
sink stopped its reminders when no *ready* player lagged. After a reboot the first `Reschedule`
arrives before any player is ready, so nobody was ever told to fetch it. Reminders now continue
until the release is made. The same change had dropped a `Reschedule`'s skipped surfaces at the sink,
which a scripted scenario caught.

**8. Fetches went to nodes that could not answer** (seeds 1021264 and 1094808, 2 of 100,000). The
fetcher kept one source, the last announcer. Voters that could send but not receive kept displacing
the players that could, and a fresh announcement did not end the backoff. Announcers now queue and
take turns.

**9. A torn write looked like damage** (seed 1018060, 1 of 100,000). A killed voter left an unsynced
record. Its successor read it and wrote another; a power loss then tore the first and kept the
second. The only voter of the rig declared its disk empty. The log file is now synced when it is
opened. With `O_DIRECT` this needs a volatile disk cache, so only the simulated disk exercises it.

## Wrong guesses: the simulator was at fault

- Seeds 113 and 187: "a cut-off voter acknowledged a new cue". It could still receive, and repeated
  the majority's answer to a retry. The check now starts from every voter that got the request.
- Seed 647: a blank tick. Messages held by a paused sink delayed those of its successor.
- Seeds 6561 and 7060: a late cue. The injector had started up to nine processes for one surface, and
  the sink tracks four. That delayed a cue by one frame. It now starts at most two per slot.
- Seed 36387: a blank tick. Messages still queued on a clogged link counted against the sink's socket
  buffer, so it dropped those of a healthy link.
- Seed 23900: a crash of the simulator. A paused voter exited on a failed write after the healing
  step had restarted the others. A fatal signal now names its seed.

## Found by the checks that the mutants prompted

- **A vote was sent unsynced** (seeds 485 and 805). A recovering voter read its predecessor's
  unsynced record and repeated the vote in it. A vote read without a marker is now synced again.
- **No leader after a forced election that lacked a release.** The sink took the voters' higher term
  to mean that they needed no entries.
- **A marked sink used the 2 s cold warm-up** (seed 898), because one voter remembered an era that
  was never presented. A marker now always selects the short warm-up.
- **Entries were acknowledged unsynced** (seed 2054120). The fix for the vote was too narrow: the
  entries of a cached record have the same problem. Nothing read without a marker now counts as
  durable before the first sync.
- **Two processes shared an epoch** (seed 2045541). The sink ran past the voters' clock limit while
  they were down, then lost power and disk, and its successor restarted at that limit. No node can
  know the true time then, so a sink without its marker now starts a new era 5 minutes later. A first
  version added an hour, and only for an empty disk: it skipped scheduled cues, and seed 3081031 of
  the next 100,000 still repeated an epoch. [The wall clocks](rig-restart-time.md) later replaced that margin.
- **A vote was repeated while a discarded record was still on the disk** (seed 4036558). A voter now
  overwrites such a record before anything counts as durable.

- **The show clock went back 77 frames** (seed 5042167). A sink with its marker reached no node with
  the time and started a new era at its limit, unknown to the voters. After losing that state it
  inherited the old era from two players. Such an era now starts at the marked tick.

- **A release that no surviving node had** (seed 5009371). During its warm-up the sink released a
  `Reschedule` that no player held, and crashed before storing it, while the only voter was down.
  While any player is rendering, that release now waits up to 2 s for a holder.

## With cue lists, timecode and the projected feed

The reference timeline was written from `docs/reference/playback.md` without reading `src/timeline`, and the
list model from `docs/operating/cue-lists.md`. Each defect below has a scenario in `tests/unit/sim/`.

| Seed | Symptom | Cause and fix |
| --- | --- | --- |
| 6104333 | A player requested a media frame that does not exist. | Its preview skipped a media switch that had missed its frame, then applied a goto resolved for that version. A restore now takes the length from the active media. |
| 6138498 | A cue ran, but was refused as a reused id. | The next performance reused the id while the first request was in flight, and the lookup preferred the latest scope. It now takes the earliest. |
| 6406502 | A voter threw an exception on a status query. | Its ledger was postponed by one poll after the log's suffix was replaced. It is now postponed only if the log has merely grown. |
| 6000055 | A timecode cue fired twice. | A start anchor fires the cues of the last 600 ms, also after a quick disarm and arm. The ledger now records how far the ended sequence ran. |
| 6134372 | The chase jumped back and fired a cue again. | Delayed reports of the first reader counted as fresh. A returning reader is now ignored until its reports are later than the last confirmed jump or stop. |
| 6000025, 6000675 | A goto emptied a layer; a follow never ran. | A `play` of a removed asset does nothing, but restores and follows treated it as a replacement. |
| 6000000 | The sink was muted after an acknowledged restore. | The mute after a restart was applied later, when the clock started. |
| 6110130 | A standby's timely record was dropped. | A backlog of delayed records had used the limit of 8 per tick. Late records may now use only 4. |
| 6363434 | A connected player was blank for over 250 ms. | It had missed the probes of a sink with a new era, and kept its slow probe rate. A tally without a holder now restores the fast rate. |
| 6304026 | A connected player was blank on the first tick. | It was not rendering, so it read the deferred release 11 ms late. Players of blank surfaces are now woken. |
| 6521237 | A cue was a frame late without a fault. | An anchor overtook the requests that waited for their batch, and raised their minimum frame. It now takes their frame. |
| 6408502 | An empty sink needed over 250 ms to present. | It ignored the only player's answers during its 50 ms wait for a voter, and had then backed off. That player now stays a fast source. |

The last one appeared in 6 of 10,000 seeds once a fault combined its three conditions, and in none
of the 106,000 before. That fault was added because a mutant survived.

Reading the chase for seed 679 found one more: the error of a step included up to a frame of
untrimmed drift, so a step of under 100 ms could count as a jump and repeat a cue.

**The checks were at fault** in these cases:

- A delay of timecode by up to 25 ms cannot be told from jitter, so it is trimmed only after 32
  frames. The check assumed 400 ms; it now uses the documented time.
- Seed 679: for a drop-frame list, a 25 fps source steps back by 67 ms at a dropped label. Together
  with a real step of 68 ms, that is a jump.
- A new era skips five minutes of frames and the steps in them, so it counts as a backward jump.
- A pause or panic may run although the media switch before it was refused. The verifier required
  that no request did.
- The text left open whether a follow is fixed after each action or after each cue, and where a
  paused clip ends after a seek past its end. The reference timeline now agrees with the players.

**Two earlier exemptions were tightened.** Any packet loss suspended P3's limit of 2 blank ticks;
now only a message that was really delayed, or dropped at a rate above 10%, does. A player that a
restored sink cannot serve was exempt for 1 s after it reached another source; now for 250 ms. Without
such a source the exemption must stay, because the sink lacks that surface's actions.

## With host replacement

Seeds 6,600,000 to 6,621,999 had 9 failures.

- **Every cue was refused as too late** (seeds 6603986 and 6620911). A replaced sink kept
  running in an era 5 minutes behind its successor's, and a later sink inherited that time. A sink
  without its marker now rejects a time that is more than 20 s below the highest limit.
- Two were the simulator's. It delivered a copy of a mute to the sink's next process, which the
  authentication prevents (6614269). It also missed that a sink cannot reach a spare that it does
  not know yet (6617836).

The other five needed changes to the protocol. Only one of their seeds still reproduced by then, so
the scenarios came first; each fails without its fix.

| Seed | Symptom | Cause and fix |
| --- | --- | --- |
| 6616155 | The show clock went back 30 frames. | After a reboot of the rig, the replaced sink started an era at its own marked tick, and its successor inherited it. Eras are now ordered by the sink's host generation first. |
| 6618607 | Every cue was refused as too late for 310 s. | A sink without its marker took the limit from a majority: one lagging voter and one with an empty disk. It now waits for voters that could win an election, which it needs anyway. A forced recovery can still give it an old limit, so the leader also reports a log that is ahead of the clock, and the sink then skips past it. |
| 6617376 | An old fader level replaced a newer one. | A crashed voter's last cue was delayed until its next process had sent one. The leader now refuses it. |
| 6600377, 6608950 | An acknowledged mute had no effect. | The voter sent it to the replaced sink. It now ignores that sink's replies once it has heard the new one, and repeats a mute of the last 10 s when it learns the new address. |

The mute check also claimed too much. A mute needs no quorum, so a voter that is cut off with the old
sink cannot know of the replacement. Such an acknowledgement no longer counts as replacing earlier
commands; a scenario requires the repeat instead.

One defect was suspected from the code and then scripted. A sink ended its warm-up for a cue on the
next tick, even just after its first release, so a new player was blank. A first fix waited one render
window after that release, but seed 7138768 reached the same state with a marker and a late fetch.
A cue now ends the warm-up only if every surface with a connected player has a record.

The fault `replace_sink`, which reboots some hosts during a replacement, was added for these cases.
Seeds 7,000,000 to 7,099,999 then found one more defect and two errors in the timecode check:

- **A cue was 20 frames late without a recent fault** (seed 7096046). A restarted sink crashed before
  it presented, so its marker kept an old tick, although the leader had logged a later frame. The next
  era began at that tick. The marker now advances whenever the clock runs.
- The check missed eras that a replaced sink had started (7084278), and a delay that consisted of a
  jump away for one frame and a jump back (7060460).

Seeds 7,200,000 to 7,399,999 found the rest:

- **A timecode cue ran twice** (seeds 7228707, 7281367 and 7291842). A trim moved the sequence back
  behind the cue, and the chase was then rearmed. The ledger now keeps the highest offset reached.
- About one seed in 80,000 never ended (7273223). A leader that replaced itself exited before the
  simulator started its spare, and healing restarted it forever. Healing now has a timeout.
- Two checks claimed too much. A command with five go-tos is correctly refused (7217075). The limit of
  2 blank ticks cannot hold while no reachable node has the surface's actions (7350107); it now has the
  exemption of the other check of blank ticks.
- The three-hour arena did not end in 22 minutes, because links without traffic kept expired faults.

## Review of the relaxed checks

- **Jitter.** The check skipped every cue for 32 frames after a small delay. It now checks them, and
  allows them to be early by that delay only.
- **New eras.** Every era counts as a timecode jump. Counting only those that skip frames was a wrong
  guess (seed 7016559): an era at the marked tick omits the outage, so the source jumps forward.
- **Dropped labels.** Any two different rates excused a step near any minute. Now exactly one rate
  must be drop-frame, and the minute must drop a label.
- **Commands behind a refused media switch** stay exempt: none of those verbs reads the media version.
- **An empty partner is no source** (seed 8000173). The sink was erased, the only voter unreachable,
  and both players of a surface had restarted. Only a tick marked a player as behind, so before the
  first one each counted as the other's source. The first attempt also marked a player that fetched
  from the sink from below the restored release. The seed still failed: the empty partner was cut off
  from the sink and never fetched. The second attempt replaced that rule, and the seed passes: a player
  is no source for 250 ms if its last answer to a fetch ended below the restored release. This trusts
  the position that the player reports. The scenario fails with the original check and requires a
  picture 250 ms after the voter returns. It runs with and without the partner cut off.
- **Still looser than the promises.** An unserved player may be blank for up to 500 ms after a source
  returns, and any fault on the link to that source excuses it. A restore that only a replaced sink
  acknowledged permits unmuted ticks on the new one until the next command.

## A reply from an ended process

Seed 8215248, one of 15,285, failed `check_commit_index`: the leader had not committed an entry 0.17 ms
after a majority reported it. Both first guesses were wrong: that the leader had not processed a reply
yet, and that it rightly ignored a voter with a replaced disk. The trace hid the cause, because it
printed only the first arrival of each message. A duplicate from voter-3's previous process, delayed by
over 1.5 s, arrived in that very poll. Incarnations are unordered, so the leader took it for a restart
and forgot that voter's progress until its next reply, at most one heartbeat later.

| Option | Verdict |
| --- | --- |
| The leader ignores incarnations that it has replaced | If the old process is first heard after the new one, the live voter is shut out for the term. |
| The check pauses until the last duplicate has arrived | It would be off for up to 2 s after each reordering fault. |
| The check follows the replies as delivered | Chosen. A review found that it catches `commit_only_newest` on 15 of 100 seeds, as before. |

Traces now have `stale_delivery` lines. The first regression scenario had 3 voters and passed with the
old check too; it needs 5.

## A status from a lost era

Seed 9152188, the only failure in the 100,000 from 9100000. A paused sink's status arrived 2.2 s late, after
its disk was erased and its era forgotten. Voters order statuses by show time, so it hid the running
sink's statuses until it timed out, and the voter reported `ready=false`. While the sink is reachable, a voter
now also ignores a status that is more than 100 ms ahead of its own clock. Ignoring one is as safe as losing it.

## A restarted leader stopped the chase

A leader that had run for less than 3 timecode frames took its source for lost and logged a stop anchor, so
cues ran late. It now waits for the 2 s of freewheel. No seed reports this, because timecode is not checked
after a fault. It was a wrong guess about the first open failure below, and a scenario then confirmed it
as a separate defect.

## Found with real processes after a long history

| Symptom | Cause | Fix |
| --- | --- | --- |
| Timecode cues were skipped under steady timecode, twice at 48 surfaces | The test. The log has almost no request or fader level for the same 2.4 s, so the whole test process had paused, probably to collect garbage. | The source is its own process. |
| Late ticks outside host stalls | [A restarted sink's first ticks](spill-file.md#the-sinks-first-ticks) | Bounded work per tick |
| After every voter lost its disk, a refused GO fired on its retry, and a service change was gone | Only a timed entry causes a release, and the sink stores only released entries. | The leader releases them with an empty `Reschedule` after 100 ms. A refusal cannot wait for that, because a blocked release is a reason to refuse; the window is a documented limit. |
| The sink's cue log did not resume after a full disk | A failed write was final, as on a voter, but the sink keeps running. | It repeats the whole write each second. |
| An old panic undid a restore, just after a start | A stalled voter dates its backlog 2 s earlier. Before the era's start, that read as another era, and so as now. | A command carries its age, and the sink orders by its own clock. |
| An old mute undid a restore after a restart of the sink | The time of the last command was only in memory. | It is in the marker. Without a marker, a command from before the start is `unconfirmed`. A reboot and then a crash needed one more rule. It took four outside checks to find these cases. |

Seed 9641134 was a fault of the verifier: its reference let a fade start a restored clip whose first frame was
still ahead. The players were right.

The simulator missed the faults in the table: its code takes no time, and it never erases every voter's disk.

## A reader's stale window

Seeds 9844578 and 9925777 ran a cue of steady timecode 30 ms early. The first guess was a clock step, because the
sink had restarted in one of them; the trace showed a steady clock. The anchors instead moved forward and back. The jitter
filter kept its last 32 *readings*, so a reader that returned from a dropout brought back the origin from before
a step. The window is now 32 *frames* of time. After a longer gap, one reading could have set the origin, but it may be 25 ms late, so
three must agree again.

Seed 10155722 was the simulator's. A 366 ms sync began just before the end of a slow-disk fault, and the second
for recovery was counted from that end. The fault now lasts until that sync completes.

The next 300,000 seeds had five failures.

| Seed | Symptom | Cause and fix |
| --- | --- | --- |
| 10237209 | A connected player was blank for a tick. | It asked an unreachable voter twice, and the sink only 8 ms after its announcement. No announcer now gets two turns in a row while another waits. |
| 10295706 | A sink with a damaged log needed over 250 ms to present. | A voter with heavy reordering delivered a few entries at a time, and each delivery postponed the use of the players. Only a whole batch does so now. |
| 10250181 | A timecode cue was 18 ms early. | The check's: it dated frames before the first tick without the clock's offset, and so missed a step that counts as jitter. |
| 10357761 | A voter did not answer. | The check's: the request arrived in the same instant as the voter's start, but before it. |
| 10440019 | A timecode cue was 16 ms early. | The check's: it did not see the frames of a stopped source. One such frame was followed by the next label, 16 ms late, which counts as jitter. |

[The recovery of the sink](sink-recovery.md) has the defects that real processes found there.

## Fresh seeds with sink pairs

About 1 or 2 fresh seeds in 1,000 failed, and the five known ones were thought to be faults of the checkers. Reading every failure of
the next seeds gave 18 kinds in all, and 9 were the product's. A seed reproduces only on its own commit, so each product fault has a scenario or
unit test.

| Seed | Symptom | Cause in the product, and fix |
| --- | --- | --- |
| 601209 | A waiting GO was cancelled 350 ms after a panic. | The takeover queue ignored a Stop or panic for a request with a time tag or delay. After a Stop, that GO ran. The checker now requires that no GO takes over after a later Stop. |
| 600855, 602930 | Another console's cue was one frame late. | A takeover ran at the start of a frame, before the requests of the previous one. It now waits for them. |
| 802057 | A waiting GO was refused. | It was taken to precede a copy, whose original an earlier request had then matched. The copy is checked again for each request. |
| 700051 | A required surface was blank 3 s after a forced recovery. | For 5 s, every suspect sink was declared lost, even a last member that had answered since. Now only those that stay silent are. |
| 400274 | `verify` reported `released_late`. | It learned that a pair was excluded only from a tick of another pair. The exclusion now also applies from the round's frame. |
| 800333 | A blank tick, although a player and a sink worked. | A release that arrived in the same step as a tick was not repaired for the next frame. |
| 801212 | Two members started a tick 9.9 ms apart. | Under reordering, the arbiter changed 10 times in 350 ms. Each change doubled the followers' error bounds, until samples that were delayed by milliseconds replaced their estimates, and the next arbiter passed such a time on as exact. The bound now doubles only once. The change alters the run, so the seed does not prove this cause. |
| 801786 | A sink reported no leader, 1.3 s after the last fault. | It kept answering delayed requests, and each answer postponed the leader's next one. The leader now asks at least every 100 ms. |
| 800568 | A blank tick, although a member presented. | [Open](bugs/joining-sink-fences-its-partner.md). |

| Seed | Fault of the checker | Replacement |
| --- | --- | --- |
| 500183 | It read from the log whether a waiting request was a copy, but a request in between had used up the match. | It applies its rules to the waiting requests at the time of the refusal. The same now limits an early fade, which any waiting transport command had excused. |
| 501143, 601985 | It took a request for held if any hold began within 7 ms. With six sinks, a batch may wait 8 ms. | It asks the leader which requests it holds. No other request may be late. |
| 701074 | A held request may be cancelled by a panic. | That is accepted if it was held and a panic was sent after it. |
| 400298 | A permission was judged by the 50 ms before the member learned of the release, in which it was in doubt. | It is judged from the member's last tick before its hold, in the releasing round. My first version missed that a sole member holds and releases in one step. |
| 400228 | The rule for a sink that resumed from a player did not apply to pairs. | It does, with its duty to complete the backfill in 250 ms. The other sink counts as a source. |
| 602261 | It required a picture of an optional pair that the leader could not hear, which the protocol gives up. | Such a pair is excused only once a round has removed its last member, and until 250 ms after the links have healed. |
| 1000108 | A Stop excused a refusal within 500 ms, but the queue also ends for an older request behind its head. | A Stop excuses it only if it is later than that request or one behind it. |
| 710653 | A tick of an outage was displayed late, and judged by the sink's first output after it. | It is judged by the last output before. |
| 800914 | A cut-off sink "reached" itself as the arbiter and witness of a round that it had not received. | One of the three must have the round. |

| Commit | Default seeds, failed | With one sink, failed |
| --- | --- | --- |
| c8a97d8d | 4,500, 6 | 5,250, 0 |
| d32a8450 | 4,000, 1 | 1,750, 0 |
| e15303fb | 4,250, 1: seed 807638, the open bug | 1,750, 0 |
| 165750c6 | 7,000, 2: [not diagnosed](bugs/open-without-tests.md) | |

The goal of 100,000 seeds on one commit was not reached.

A second reader found three of the checkers' new exemptions too wide, and they are narrower now: an optional pair is excused only until it presents again, a panic only if it is not refused and ends the request,
and doubt in an unknown round only while the sinks cannot reach the voters. The rule for backfill exempts a bug that is [listed](../docs/known-issues.md#failures). That reader also found that a waiting GO with a copied panic had begun to
survive a later Stop. The earlier condition is back, without a test.

**Mutants.** At 9e06bcc1, 83 of 84 were caught: 50 by a seed and 33 by a scenario. `pair_admit_early` survived the scenarios and 500 seeds, and
1,500 more at e15303fb. Seed 85 once caught it. `JoiningSinkTest` now catches it. The control of that run was stopped before its end.
At 2272d280, a run was stopped after 8 minutes: 78 were caught, none had survived, and 6 had not finished.

**Speed.** A seed costs 0.6 to 0.8 s, and 0.24 s with one sink, so 100,000 cost about 20 core hours. The profile is flat: the nodes'
own code takes two thirds, and no function more than 5%. On 28 seeds (17.5 s), mimalloc gained 3%, and a build with a profile and link-time
optimisation 26%, for two more builds of 8 to 15 core minutes. Neither was kept.

`scripts/mutate` ran one mutant at a time, and 2,000 seeds before the scenarios. It now runs several, and the scenarios after 100 seeds. At first
every copy of the tree missed the compiler cache, because `__FILE__` contained its path.

## Known limits

- If the voters and the sink's disk all lose the last release, a sink that has resumed from the
  players blocks every election, because their projections cannot rebuild the log. This is outside
  the fault model. A reboot of the rig ends it. For `cuelock recover` to end it, the sink would have to
  withdraw a release and then release entries that no player holds. Both rules protect P1 in every
  other case, so they have no override.
- After an era that skips more than 3 s, timecode cues of the skipped frames [run again](timecode-chase.md#a-cue-ran-twice),
  after a restore of the list's layers.
