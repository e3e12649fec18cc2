/* Sink pairs, which are not built yet: a player's holds at two sinks.
 *
 * One surface, and a committed log of one term; cue_path.pml covers replaced entries. The release
 * is one number; pair_release.pml covers how the sinks agree on it. Either sink may be the only one
 * whose announcement arrives, and may hear nothing from the player. */

#include "common.pml"

#ifndef ENTRIES
#define ENTRIES 5
#endif
#ifndef DATAGRAM
#define DATAGRAM 2 /* The entries that fit in an announcement. */
#endif
#define MEDIA_INDEX 3 /* This entry needs media. */

mtype = { ANNOUNCE_FROM_OWN_HOLD, DARK_AT_ONE_SINK, REACH_ONE_SINK_HEARS };

PROPERTY announcement_suffices; /* A player that receives it can render every released cue. */
PROPERTY unreachable;

byte last_index;
bool has_media;
byte held_index[2];    /* The player's last report at each sink. */
byte covered_index[2]; /* What each sink has told the arbiter that the surface permits. */
byte hearing_set;      /* The sinks that the player reaches. The others call its surface dark. */
byte release;

#define IS_DARK (IS(DARK_AT_ONE_SINK) -> hearing_set != 3 : hearing_set == 0)

hidden byte base;

/* The other sink may know of a later hold, so the announcement has the last entries that fit. */
inline receive_announcement() {
  base = (IS(ANNOUNCE_FROM_OWN_HOLD) || held_index[self] + DATAGRAM >= release
          -> held_index[self] : release - DATAGRAM);
  printf("sink %d announces release %d, with the entries after %d\n", self, release, base);
  last_index = (base <= last_index -> MAX(last_index, MIN(release, base + DATAGRAM)) : last_index);
  CHECK(announcement_suffices,
        IMPLIES(hearing_set, last_index >= release && (has_media || release < MEDIA_INDEX)));
  CHECK(unreachable, !(IS(REACH_ONE_SINK_HEARS) && hearing_set == 1 && release == ENTRIES))
}

proctype member(byte self) {
  do
  :: d_step {
       hearing_set & BIT(self) ->
       held_index[self] = (has_media -> last_index : MIN(last_index, MEDIA_INDEX - 1));
       printf("sink %d hears a hold of %d\n", self, held_index[self])
     }
  :: d_step {
       hearing_set & BIT(self) && covered_index[self] < MIN(ENTRIES, held_index[self] + DATAGRAM) &&
       (covered_index[self] + 1 < MEDIA_INDEX || held_index[self] >= MEDIA_INDEX) ->
       covered_index[self]++
     }
  :: d_step { release < covered_index[self] || IS_DARK && release < ENTRIES -> release++ }
  :: d_step { receive_announcement() }
  od
}

init {
  atomic {
    CHOOSE(hearing_set, 0, 3);
    run member(0);
    run member(1)
  }
  do
  :: d_step { last_index < ENTRIES -> last_index++ }
  :: d_step { last_index >= MEDIA_INDEX -> has_media = true }
  od
}
