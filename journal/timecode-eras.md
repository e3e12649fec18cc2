# Timecode in a new era

## Problem

After a power loss the show clock resumes about 2 s ahead, or by whatever the wall clocks gained. The armed steps of the skipped frames are then in the state.
The chase tried to run each of them once: below a lead of 3 s it left them early, and above it armed them again. The leader cannot tell a skip from
a halt or a backward jump, so four bugs were open, and three more had special cases.

## Options

| Option | Result |
| --- | --- |
| End the sequence at the last tick of the old era | Not possible. That tick is unknown after a power loss, and a lower guess would change frames that were presented. |
| Identify ticks by era and frame | Not built. It changes the frame log, the exports and the verifier, and still needs that tick. |
| End the sequence with the era's first entry, and let the first reading locate | Chosen. |

**The wrong guess was that a step in a skipped frame has run.** No tick shows it, and a cue has no effect but the state of its layers. Keeping it early
gave a picture that was up to 3 s ahead of the music. Replacing that state costs nothing.

## Design

The leader logs a stop anchor for each sequence whose anchor has another `era`. It compares `ClockBound::era`, which changes with one sink and with pairs
exactly when no running clock was continued; a round that only names a new era for the same time stops nothing. The entry is an ordinary stop, so no format changes and old logs replay as before.

The next start is a jump like any other, with two exceptions. It keeps the cues of the day before. And a source that stands at the last anchor's position locates,
because the layers have moved on.

## What remains

- Until the source is read, the layers have the state of the era's first frame, under mute.
- A cue that the source passed during the outage has its state restored, but is not listed as run. The verifier still lists the steps of the skipped frames.

## Tests

`ChaseEraTest` compares the layers with the source's position, for one sink and a pair, with right wall clocks and with a step of 10 s.
`TimecodeChecker` no longer accepts an early run in place of a run on time. It does not count what a sequence runs after a skip, and refuses an update in another era.
The dense songs bound the cues that each outage hides: 4 for an immediate restart, at 30 cues per second. A restart of one node ends no sequence.
