# Masters, crossfades, canvases, DMX and editing

## Problem

A video department expects a master, a crossfade in one action, a panic with a fade time, one clip across a wall, and control from a lighting
desk. Frames must remain a function of the log, and the rules for order and duplicates were to stay as they are.

## Crossfade and timed panic

| Option | Result |
| --- | --- |
| Expand a crossfade to a play and three fades on two layers | No new state, but the caller must know which layer is free. It does not help the panic: after a fade to 0, something must still empty the layers. |
| A timed panic as a chain of fades and stops | A GO during the fade is stopped by the rest of the chain. |
| **One outgoing clip per layer** | `play`, `stop` and panic empty or replace the layer at once, as before, and only the picture lags. Follows, the chase and the duplicate rules needed no change. |

A second crossfade has three clips for two slots. The more opaque of the older two stays, which makes the smaller jump. A repeated panic
never lengthens the fade, because a backup desk's copy runs too. A timecode jump into a crossfade restores only the incoming clip.

## Master

It is a seventeenth fader, so coalescing, repetition and ordering apply unchanged. Multiplying each opacity by it would let lower layers show
through an opaque one, so it is one more integer in the content hash, present only below full. Old recordings keep their hashes.

## Canvas

Regions in `cluster.toml` would make frames depend on a file that changes between venues. Deriving a region from a surface's rank in the action fails when a
Go to splits the action's surfaces. So each surface gets its own `play` with a region, and the names of canvases end in the parser. An export is
therefore longer than its source.

A player renders and hashes only its region. Reading only that is harder: a frame is one disk page, and the manifest verifies four frames at once.

| Option | Result |
| --- | --- |
| Read the region's rows from the media file, with a digest per tile | Fewer bytes in `read`, but 64 system calls per chunk and the same pages from the disk. Not built. |
| A tiled layout for some assets | It helps the first play too. But someone must mark those assets, and a surface that shows one whole needs 16 chunks of its cache. Not built. |
| Cut the regions when the show is loaded | Players do not have the show. Not built. |
| **Store each region as it is first played** | No stored format changes. The first play, normally a rehearsal, reads whole chunks. |

A record's checksum covers the manifest's digest of its chunk, so it survives a push of other clips, and a replaced clip invalidates it.

A wall of 6 × 4 surfaces played a clip of 600 frames and 2,457,600 bytes, after the page cache had been emptied. The mean of its 48 players, from `/proc/PID/io`, was equal in four runs:

| Play | Bytes read per player |
| --- | --- |
| Before, every play | 2,463,000 |
| The first | 2,463,600 |
| Each later one | 113,600, of which 108,800 are pixels and the rest checksums and digests |

Those runs had no defective tick. A region is always loaded by the loader thread, so a burst of canvas cues lacks the inline read; that was not measured.

## DMX

DMX repeats a state; the log has events. Every voter hears the desk, and each change must be logged once.

| Option | Result |
| --- | --- |
| A request id from the packet's sequence number | It has 8 bits, so a later equal change is dropped 1 time in 256. A voter that lost that packet has another id. |
| A `play` that does nothing if the clip plays | A slow voter's old value restarts the previous clip, and a restarted voter undoes a panic. |
| The last DMX state in the log, with compare-and-set | Exact, but a new rule in the leader and new stored state. Not built. |
| **A hash of the change, through the filter for broadcast copies** | No new rule. It needs equal copies within 500 ms, so after a lost packet a voter submits nothing and the leader compares layers with channels. |

OLA 0.10.9 sent 8 universes at 44 Hz for 10 s to three voters, and the leader was killed after 5 s. Each of 208 changes of two clips ran once, as one cue, and the
last level of all 16 layers arrived. With sACN alone the log had 1,181 cues, most of them levels, because each voter logs its own.

At first only a loss of 250 ms counted as a gap, and the leader then corrected every patched layer. Both were wrong. A voter that lost the one packet between two
changes merged them into a new hash, and started a clip twice. And a gap after a panic started the desk's clips again. Now any lost packet is a gap, and only
layers whose channels changed across it are corrected. A change whose packet no voter received is 0.2 to 0.3 s late. A review found [five more faults](bugs/dmx-correction-undoes-panic.md).

## Editing

The page edits the text of an export, whose form is regular, so the server needed no second way to describe a cue. `POST /v1/show` lets an
unchanged export replace any show, as a backup should. A save without changes would then have discarded another editor's work, so edits use a route that always checks the revision.
