/* The sink of cue_path.pml: release, confirm and restart. */

#define HOLDS(node, position) \
  (IS(HOLD_BY_INDEX) -> INDEX(last_position[node]) >= INDEX(position) \
                      : HAS_ENTRIES(node, position))
#define IS_NEWLY_RELEASED(request) (FRAME(position, request) && !FRAME(release[SINK], request))
#define REQUEST_INDEX(request) leaders[TERM(position)].request_index[request]

/* A hold of an earlier term may have been replaced since, even if the sink's log contains it. */
#define BASE(node) \
  (IS(BASE_BY_INDEX) -> POSITION(TERM(position), INDEX(held_position[node])) : \
   (TERM(held_position[node]) == TERM(position) || \
    IS(BASE_OF_EARLIER_TERM) && HAS_ENTRIES(SINK, held_position[node]) \
    -> held_position[node] : reported_release[node]))
#define HAS_REPORTED(node, position) CONTAINS(held_position[node], position)

/* Clears `permitted` unless each surface holds `position` or can take it from the announcement. */
inline check_surfaces() {
  node_count = 0;
  for (n : 1 .. SURFACES) {
    node_count = node_count + HAS_REPORTED(n, position);
    permitted = permitted && (HAS_REPORTED(n, position) || IS(IGNORE_DATAGRAM_SIZE) ||
                              IS(IGNORE_UNADDRESSED) && n > ADDRESSED ||
                              INDEX(position) <= INDEX(BASE(n)) + DATAGRAM);
    for (r : 0 .. LAST) {
      if
      :: n <= ADDRESSED && IS_NEWLY_RELEASED(r) && IS_FRAME(FRAME(position, r)) &&
         !HAS_REPORTED(n, POSITION(TERM(position), REQUEST_INDEX(r))) ->
         permitted = permitted && (!(MEDIA & BIT(r)) || IS(SKIP_MEDIA_HOLD) ||
                                   IS(MEDIA_OF_LAST_ENTRY) && r < LAST && FRAME(position, LAST)) &&
                     (n != 1 || !was_blank || IS(IGNORE_READINESS))
      :: else
      fi
    }
  }
  permitted = permitted && (node_count || IS(NO_SECOND_COPY))
}

inline send_announcements() {
  for (n : 1 .. SURFACES) { announced_base[n] = (HAS_REPORTED(n, position) -> position : BASE(n)) }
  for (r : 0 .. LAST) {
    CHECK(no_cue_for_blank,
          IMPLIES(was_blank && IS_NEWLY_RELEASED(r) && IS_FRAME(FRAME(position, r)),
                  FRAME(last_position[1], r)))
  }
  skip
}

/* The release step. The sink may choose any permitted index, which includes the highest. */
inline try_release(number, index) {
  position = POSITION(number / (ROUNDS + 1), index);
  permitted = (number == sink_round || IS(IGNORE_ROUND)) &&
              (requests[number].incarnation == sink_incarnation || IS(IGNORE_INCARNATION)) &&
              (index >= requests[number].reschedule_index || IS(RELEASE_BELOW_RESCHEDULE)) &&
              (HOLDS(SINK, position) || IS(NO_SINK_HOLD));
#if SKIP_HOLDS
  check_surfaces();
#else
  for (n : 1 .. SURFACES) { permitted = permitted && (HOLDS(n, position) || IS(NO_PLAYER_HOLD)) }
#endif
  for (r : 0 .. LAST) {
    /* An entry up to the Reschedule's release_index was released by an earlier incarnation. */
    if
    :: IS_NEWLY_RELEASED(r) && HAS_PASSED(FRAME(position, r)) &&
       !FRAME(POSITION(TERM(position), requests[number].release_index), r) ->
       permitted = permitted &&
                   (IS(NO_CUTOFF) || IS(CUTOFF_OF_LAST_ENTRY) && r < LAST && FRAME(position, LAST))
    :: else
    fi
  }
  if
  :: permitted ->
     printf("sink releases index %d in round %d\n", index, number);
#if SKIP_HOLDS
     send_announcements();
#endif
     release[SINK] = position;
     resume_frame = (presenting -> resume_frame : current_frame);
     presenting = true
  :: else
  fi
}

/* The player's release contains the cue and every Reschedule that moved it. */
#define HAS_ADOPTED(node, request) \
  (FRAME(release[node], request) == FRAME(release[SINK], request) || IS(CONFIRM_ON_HOLD) || \
   IS(CONFIRM_BY_CUE_INDEX) && FRAME(release[node], request))

/* Without SKIP_HOLDS a cancel requires no surface, so its release confirms it. */
inline try_confirm(request) {
  value = FRAME(release[SINK], request);
  node_count = 0;
  for (n : 1 .. ADDRESSED) {
    node_count = node_count +
                 (HAS_ADOPTED(n, request) && (value > current_frame || IS(CONFIRM_AFTER_RENDER)))
  }
  if
  :: node_count >= (IS(CONFIRM_ANY_SURFACE) -> 1 : ADDRESSED) || !NEEDS_SURFACES(request) ||
     IS(CANCEL_ADDRESSES_NOTHING) && IS_CANCEL(request) ||
     IS(CONFIRM_KEPT) && is_kept[request] ||
     ran_everywhere[request] & BIT(value) /* The sink has presented the frame. */ ->
     results[request] = CONFIRMED
  :: else
  fi
}

inline restart_sink(loses_release) {
  for (r : 0 .. LAST) {
    results[r] = 0;
    release_lost[r] = release_lost[r] || POWER_LOSS && loses_release && FRAME(release[SINK], r)
  }
  printf("sink restarts, loses_release %d\n", loses_release);
  /* A player's projection lacks the actions of other surfaces, so only a voter can supply them. */
  for (n : 1 .. SURFACES) {
    CHECK(release_is_held, !IS(LIMIT_RESTART_WITHOUT_VOTERS) || HAS_ENTRIES(n, release[SINK]));
    held_position[n] = 0;
    reported_release[n] = 0
  }
  sink_incarnation++;
  sink_round = 0;
  if
  :: loses_release ->
     lost_index = (POWER_LOSS -> MAX(lost_index, INDEX(release[SINK])) : 0);
     release[SINK] = 0;
     presenting = IS(PRESENT_WITHOUT_MARKER)
  :: else
  fi;
  last_position[SINK] = (FEED -> release[SINK] : 0)
}

proctype request_receiver(byte number) {
  byte choice;
  do
  :: d_step { requests[number].opened && number > sink_round -> sink_round = number }
  :: atomic {
       requests[number].limit > INDEX(release[SINK]) ->
       CHOOSE(choice, INDEX(release[SINK]) + 1, requests[number].limit);
       d_step { try_release(number, choice); choice = 0 }
     }
  od
}

proctype result_tracker(byte request) {
  do
  :: d_step { !results[request] && IS_FRAME(FRAME(release[SINK], request)) -> try_confirm(request) }
  /* The frame has passed or a surface is dark. */
  :: d_step {
       !results[request] && IS_FRAME(FRAME(release[SINK], request)) ->
       results[request] = UNCONFIRMED
     }
  od
}

active proctype sink_faults() {
  do
  :: d_step { sink_incarnation <= RESTARTS -> restart_sink(IS(NO_MARKER)) }
  :: d_step { sink_incarnation <= RESTARTS && POWER_LOSS -> restart_sink(true) }
  od
}
