/* Sink pairs, which are not built yet: the fences of one surface at two sinks.
 *
 * Each sink runs the protocol of lease.pml by itself, here without restarts and early records. */

#include "common.pml"

#ifndef FRAMES
#define FRAMES 5
#endif

mtype = { ONE_FENCE_PER_PLAYER, LIMIT_ONE_EPOCH, REACH_DIFFERENT_HOLDERS };

PROPERTY epoch_is_monotonic; /* The displayed epoch falls only where the selected sink changes. */
PROPERTY tallies_suffice;    /* A player that has both fences sends a valid record to both sinks. */
PROPERTY unreachable;

#define NOBODY 2

typedef Fence {
  byte epoch;
  byte holder
}
Fence fences[2];
byte sent_epochs[4];
#define SENT_EPOCH(player, sink) sent_epochs[2 * (player) + (IS(ONE_FENCE_PER_PLAYER) -> 0 : sink)]
/* Player 0 owns the odd epochs. */
#define VALID_EPOCH(player, sink) \
  (fences[sink].holder == (player) -> fences[sink].epoch \
                                    : fences[sink].epoch + 1 + (fences[sink].epoch + (player)) % 2)

byte frame;
byte shown_sink;
byte shown_epoch;

hidden byte s, p, chosen, selected;

inline receive_tally(player, sink) { SENT_EPOCH(player, sink) = VALID_EPOCH(player, sink) }

inline receive_both_tallies(player) {
  for (s : 0 .. 1) { receive_tally(player, s) }
  for (s : 0 .. 1) { CHECK(tallies_suffice, SENT_EPOCH(player, s) == VALID_EPOCH(player, s)) }
  skip
}

/* Bit 2 * player + sink of `arrival_set` is a record that arrives in time. */
inline close_tick(arrival_set) {
  frame++;
  selected = NOBODY;
  for (s : 0 .. 1) {
    chosen = NOBODY;
    for (p : 0 .. 1) {
      chosen = (arrival_set & BIT(2 * p + s) && SENT_EPOCH(p, s) == VALID_EPOCH(p, s) &&
                (chosen == NOBODY || p == fences[s].holder) -> p : chosen)
    }
    if
    :: chosen != NOBODY ->
       fences[s].epoch = SENT_EPOCH(chosen, s);
       fences[s].holder = chosen;
       selected = MIN(selected, s)
    :: else
    fi
  }
  if
  :: selected != NOBODY ->
     printf("frame %d: sink %d is shown with epoch %d\n", frame, selected, fences[selected].epoch);
     CHECK(epoch_is_monotonic, fences[selected].epoch >= shown_epoch ||
                               selected != shown_sink && !IS(LIMIT_ONE_EPOCH));
     CHECK(unreachable, !(IS(REACH_DIFFERENT_HOLDERS) && selected == 1 && shown_sink == 0 &&
                          fences[0].holder + fences[1].holder == 1));
     shown_sink = selected;
     shown_epoch = fences[selected].epoch
  :: else
  fi
}

init {
  byte choice;
  d_step { fences[0].holder = NOBODY; fences[1].holder = NOBODY }
  do
  :: atomic {
       frame < FRAMES ->
       CHOOSE(choice, 0, 15);
       d_step { close_tick(choice); choice = 0 }
     }
  :: atomic {
       CHOOSE(choice, 0, 3);
       d_step { p = choice / 2; s = choice % 2; receive_tally(p, s); choice = 0 }
     }
  :: d_step { receive_both_tallies(0) }
  :: d_step { receive_both_tallies(1) }
  /* Even if the sinks tell each other their fences, the last message can be lost. */
  :: d_step {
       IS(LIMIT_ONE_EPOCH) && fences[0].epoch != fences[1].epoch ->
       s = fences[1].epoch > fences[0].epoch;
       fences[1 - s].epoch = fences[s].epoch;
       fences[1 - s].holder = fences[s].holder
     }
  od
}
