/* Leases of one surface: fence, takeover, tally and sink restart.
 *
 * Processes 0 and 2 both claim slot 0, as when a paused player wakes after its replacement has
 * started. Process 1 has slot 1. Records that are lost, late or have the wrong content do not
 * appear, because they change no state. */

#include "common.pml"

#ifndef PROCESSES
#define PROCESSES 3
#endif
#ifndef FRAMES
#define FRAMES 4
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

mtype = {
  NO_FENCE, HOLDER_BY_SLOT, VALIDATE_ON_ARRIVAL_ONLY, TAKE_OVER_ON_ARRIVAL,
  RESTART_WITH_ZERO_FENCE, RESTART_WITH_HALF_FENCE, REPEAT_LAST_TICK,
  REACH_TAKEOVERS
};

PROPERTY one_holder_per_epoch;
PROPERTY epoch_is_monotonic;
PROPERTY unreachable;

#define NOBODY PROCESSES
#define SLOT(process) ((process) % 2)
/* Slot 0 owns the odd epochs. */
#define NEXT_EPOCH(process, epoch) ((epoch) + 1 + ((epoch) + SLOT(process)) % 2)
#define IS_HOLDER(process, fence) \
  (fence.holder == (process) || \
   IS(HOLDER_BY_SLOT) && fence.holder != NOBODY && SLOT(fence.holder) == SLOT(process))
#define VALID_EPOCH(process, fence) \
  (IS_HOLDER(process, fence) -> fence.epoch : NEXT_EPOCH(process, fence.epoch))

/* Every fence so far. A tally can carry any of them, however old. */
#define MAX_FENCE_INDEX (FRAMES + RESTARTS)
typedef Fence {
  byte epoch;
  byte holder
}
Fence fences[MAX_FENCE_INDEX + 1];
byte fence_index;
#define FENCE fences[fence_index]

/* The sink collects records for the open tick and, because it may close that late, the next. */
byte record_epochs[2 * PROCESSES]; /* 0 if there is no record. */
#define RECORD_EPOCH(frame, process) record_epochs[(frame) % 2 * PROCESSES + (process)]
byte open_frame;
byte restart_count;

byte epochs[PROCESSES]; /* The highest epoch that each process has sent. */

/* The last record presented, which only the properties read. */
Fence on_air;

hidden byte p, chosen;

inline set_fence(new_epoch, new_holder) {
  printf("frame %d: fence is epoch %d, process %d\n", open_frame, new_epoch, new_holder);
  fence_index++;
  FENCE.epoch = new_epoch;
  FENCE.holder = new_holder
}

inline clear_records(frame) {
  for (p : 0 .. PROCESSES - 1) {
    RECORD_EPOCH(frame, p) = 0
  }
}

#define IS_VALID(process, sent_epoch) (sent_epoch == VALID_EPOCH(process, FENCE) || IS(NO_FENCE))

inline close_tick() {
  chosen = NOBODY;
  for (p : 0 .. PROCESSES - 1) {
    /* The fence may have risen since the record arrived. */
    if
    :: RECORD_EPOCH(open_frame, p) && (chosen == NOBODY || p == FENCE.holder) &&
       (IS_VALID(p, RECORD_EPOCH(open_frame, p)) || IS(VALIDATE_ON_ARRIVAL_ONLY)) -> chosen = p
    :: else
    fi
  }
  if
  :: chosen != NOBODY ->
#define CHOSEN_EPOCH RECORD_EPOCH(open_frame, chosen)
     printf("frame %d: process %d is on air with epoch %d\n", open_frame, chosen, CHOSEN_EPOCH);
     CHECK(epoch_is_monotonic, CHOSEN_EPOCH >= on_air.epoch);
     CHECK(one_holder_per_epoch, IMPLIES(CHOSEN_EPOCH == on_air.epoch, chosen == on_air.holder));
     CHECK(unreachable, !(IS(REACH_TAKEOVERS) && restart_count && fence_index >= FRAMES));
     on_air.epoch = CHOSEN_EPOCH;
     on_air.holder = chosen;
     if
     :: chosen != FENCE.holder -> set_fence(on_air.epoch, chosen)
     :: else
     fi
  :: else
  fi;
  clear_records(open_frame);
  open_frame++
}

#define EPOCHS_PER_TICK (IS(RESTART_WITH_ZERO_FENCE) -> 0 : (IS(RESTART_WITH_HALF_FENCE) -> 1 : 2))

inline restart_sink(skipped_frame_count) {
  printf("sink restarts\n");
  clear_records(0);
  clear_records(1);
  restart_count++;
  open_frame = open_frame + skipped_frame_count;
  set_fence(EPOCHS_PER_TICK * open_frame, NOBODY)
}

#define IS_RUNNING (open_frame < FRAMES && fence_index < MAX_FENCE_INDEX)
#define CAN_RESTART (IS_RUNNING && restart_count < RESTARTS)

proctype sink() {
  do
  :: d_step { IS_RUNNING -> close_tick() }
  :: d_step { CAN_RESTART -> restart_sink(0) }
  :: d_step { CAN_RESTART -> restart_sink(1) }
  :: d_step { CAN_RESTART && IS(REPEAT_LAST_TICK) && open_frame > 0 -> restart_sink(-1) }
  od
}

inline store_record(frame) {
  RECORD_EPOCH(frame, process) = (IS(NO_FENCE) -> epochs[process] : VALID_EPOCH(process, FENCE))
}

/* A delayed record can carry any epoch up to the sender's highest. The sink rejects all but
 * the valid one, and a rejection changes no state. */
#define CAN_DELIVER (IS_RUNNING && (epochs[process] >= VALID_EPOCH(process, FENCE) || IS(NO_FENCE)))

proctype player(byte process) {
  byte choice;
  do
  :: d_step { CAN_DELIVER -> store_record(open_frame) }
  :: d_step { CAN_DELIVER -> store_record(open_frame + 1) }
  :: d_step {
       CAN_DELIVER && IS(TAKE_OVER_ON_ARRIVAL) && process != FENCE.holder ->
       store_record(open_frame);
       set_fence(RECORD_EPOCH(open_frame, process), process)
     }
  :: atomic {
       IS_RUNNING ->
       CHOOSE(choice, 0, fence_index);
       d_step {
         epochs[process] = MAX(epochs[process], VALID_EPOCH(process, fences[choice]));
         choice = 0
       }
     }
  od
}

init {
  byte index;
  atomic {
    FENCE.holder = NOBODY;
    for (index : 0 .. PROCESSES - 1) { run player(index) }
    run sink()
  }
}
