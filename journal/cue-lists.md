# Where cue lists are evaluated

## Problem

Waits, follows and timecode cues must run on their exact frames on all 96 players, also without a
quorum. A show can have 30,000 cues, about 2 MB, and can be loaded while it plays.

## Options

Only C was built, so this comparison is by argument.

| Option | Without a quorum | Cost |
| --- | --- | --- |
| A. The leader fires each follow and timecode cue from a timer | Nothing runs | A commit per cue, and an election defers them |
| B. Every node has the show, and the log has only GOs and anchors | Everything runs | 2 MB to each player at each load and in each snapshot; old shows stay while their chains run; 96 players compute each jump within a tick |
| C. The leader resolves each command into steps, which every node runs | Chains, and timecode for at least 2,048 actions | Larger entries, and anchors must be topped up |

C keeps the log self-contained. The verifier needs no show, a load is an untimed entry that cannot
disturb a running chain, and a refused GO is undone by leaving it out. The first plan was B. It failed
on paper at the snapshot, which is one datagram message.

## Follows against the projected feed

A seek on a clip must move its follow on every node, but a player no longer receives other surfaces'
actions. The leader therefore marks a cue that touches a layer which any loaded show follows, and such
a cue goes whole to everyone. Marking only while a chain runs would mark fewer, but a seek that was
scheduled before the GO would be missed.

## What went wrong

- **Go to took 20 to 112 ms** at the end of 30,000 cues, and caused elections. The estimate was 2 ms:
  it ignored that each cue's actions are a separate, cold allocation. It now reads backwards and stops
  when every layer has met its last play or stop. A list that sets a layer once, at its top, is still
  read whole.
- **The first cue after a load made ticks 19 to 35 ms late.** Untimed entries wait for the next release,
  so the sink stored and decoded the whole show at once. It now skips them by their first byte, and the
  leader has each part released. The simulator has no CPU time; the outside check found this.
- **A timecode jump blanked single frames at 48 surfaces on 8 cores**: 34 blanks in one run. Each player
  loaded half a second of media and decoded five pages within two ticks. With a horizon of 80 ms beyond
  the lead, and pages of half the size 50 ms apart, one run had 3, beside 1.7 s of host stalls.
- **300,000 cues caused 11 elections** while loading. A show is now limited to 100,000.
- **Refused fader values were dropped**, so that an old value could not override another voter's. A
  0.3 s outage then left a layer visible. They are now retried for 2 s.
- The [simulator](simulator-findings.md) found the errors in the rules themselves.
