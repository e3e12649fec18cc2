# A model of releases that skip holds

## Counter-examples against the first rule

**1. The announcement must not start at a hold of an earlier term,** even one that the sink's log contains
(`BASE_OF_EARLIER_TERM`).

1. A player holds the uncommitted entry (term 1, index 5), and reports that.
2. The leader of term 2 lacks it, and replaces it on the player. The player's next report is lost or late.
3. The leader of term 3 has (1, 5), appends a `Reschedule` at index 6 and commits both.
4. The sink's log contains (1, 5), so it releases index 6 and announces the entries after (1, 5).
5. The player cannot attach them. Its surface is blank until it has fetched, whether the cue addresses it or not.

The corrected rule: the entries start after the player's held position **if its term is the term of the release**, and
otherwise after the **release that the player last reported**, which is committed. The datagram limit counts from that
position. With only two terms the first rule passes.

**2. One player's hold does not let the other surfaces recover** (`LIMIT_RESTART_WITHOUT_VOTERS`). No picture is wrong, but
P5 is weaker than before.

1. Surface A holds an entry, and surface B does not. The sink releases it and writes its marker.
2. The sink dies before B has the announcement and before the entry is on its disk. An empty disk has the same effect.
3. No voter is reachable. The sink fetches A's projection and resumes, but a projection lacks B's actions.
4. B is blank until a voter returns. When every surface held the entry, it kept playing.

| Option | Cost |
| --- | --- |
| State the limit | It needs the sink and every voter lost within the delay of one announcement. |
| Write the released entries that a surface lacks to the marker | Up to a datagram per surface, in memory. It closes the case, except for a lost marker. |
| Send the entries before the marker is written, and the release after it | One more datagram per surface. The case then needs a lost packet too. |

Either way, a release that skips a hold should be announced and stored without delay.

## The rule that passes

The sink releases a committed position that it has, before the cutoff, if:

| Condition | Variant without it | Violates |
| --- | --- | --- |
| Each addressed surface holds **every** newly released entry that needs media, not only the last | `SKIP_MEDIA_HOLD`, `MEDIA_OF_LAST_ENTRY` | `announcement_suffices` |
| Each surface, addressed or not, holds the position or lacks at most a datagram | `IGNORE_DATAGRAM_SIZE`, `IGNORE_UNADDRESSED` | `announcement_suffices` |
| The announcement has those entries, from the position above | `ANNOUNCE_WITHOUT_ENTRIES`, `BASE_BY_INDEX`, `BASE_OF_EARLIER_TERM` | `announcement_suffices` |
| An addressed surface that does not hold a cue is ready | `IGNORE_READINESS` | `no_cue_for_blank` |
| One player holds the position | `NO_SECOND_COPY` | `release_has_copy` |
| The acknowledgement of a cancel waits for its target's surfaces | `CANCEL_ADDRESSES_NOTHING` | `acknowledged_runs` |

A restarted sink forgets all holds. An addressed player that stops within a tick of the release is still taken for ready: the cue
runs on the other surfaces and is `unconfirmed`.

## Not checked

The model has one player per surface, which never restarts or evicts media. With two, the datagram limit and the readiness must
be true of the same player, and each player's entries start at its own position. A cancel of a stop keeps the earlier media on
screen; the model assumes that a cancel needs no media. Snapshots and forced recovery are absent.
