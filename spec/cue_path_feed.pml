/* The feed and the players of cue_path.pml: entries, holds and announcements. */

inline report_hold(node) {
  printf("player %d holds position %d\n", node, last_position[node]);
  held_position[node] = last_position[node];
  reported_release[node] = release[node];
  for (r : 0 .. LAST) {
    loaded_media[node] = loaded_media[node] |
                         (node <= ADDRESSED && FRAME(last_position[node], r) -> MEDIA & BIT(r) : 0)
  }
  skip
}

/* The announcement has the entries after announced_base, as far as they fit. */
inline receive_announcement(node) {
  value = INDEX(announced_base[node]) + (IS(ANNOUNCE_WITHOUT_ENTRIES) -> 0 : DATAGRAM);
  position = POSITION(TERM(release[SINK]), MIN(value, INDEX(release[SINK])));
  printf("player %d at position %d receives positions %d to %d\n", node, last_position[node],
         announced_base[node], position);
  if
  :: HAS_ENTRIES(node, announced_base[node]) && position > last_position[node] ->
     last_position[node] = position;
     CHECK(unreachable, !(IS(REACH_SKIPPED_HOLD) && node <= ADDRESSED && TERM(position) == 1 &&
                          FRAME(position, 0) > current_frame && IS_FRAME(FRAME(position, 0))))
  :: else
  fi;
  CHECK(announcement_suffices, HAS_ENTRIES(node, release[SINK]));
  for (r : 0 .. LAST) {
    CHECK(announcement_suffices, IMPLIES(IS_FRAME(FRAME(release[SINK], r)), HAS_MEDIA(node, r)))
  }
  release[node] = release[SINK];
  announced_base[node] = 0
}

/* The feed delivers any prefix of either leader's log, committed or not, and announcements. */
proctype feed(byte node) {
  byte choice;
  do
  :: atomic {
       FEED && IS_RUNNING(node) ->
       CHOOSE(choice, 1, TERMS * LOG_SIZE - 1);
       if
       :: CONTAINS(POSITION(TERM(choice), leaders[TERM(choice)].last_index), choice) &&
          (choice > last_position[node] ||
           IS(FEED_IGNORES_TERM) && INDEX(choice) > INDEX(last_position[node])) ->
          last_position[node] = choice
       :: else
       fi;
       choice = 0
     }
  :: d_step {
       (!SKIP_HOLDS || node == SINK) && release[SINK] > release[node] &&
       HAS_ENTRIES(node, release[SINK]) ->
       release[node] = release[SINK]
     }
  :: d_step {
       IS(ACT_ON_COMMIT) && node != SINK && IS_COMMITTED(last_position[node]) ->
       release[node] = last_position[node]
     }
#if SKIP_HOLDS
  :: d_step {
       node != SINK && IS_RUNNING(node) && last_position[node] > held_position[node] ->
       report_hold(node)
     }
  :: d_step {
       node != SINK && IS_RUNNING(node) && release[SINK] > release[node] ->
       receive_announcement(node)
     }
  :: d_step { STOPS && node == 1 -> is_stopped = true }
  /* The entries of the lost term are never released, so only the truncation is modelled. */
  :: d_step {
       node != SINK && TERM(last_position[node]) == 0 && last_position[node] > lost_term_index ->
       printf("the lost term replaces the entries of player %d after %d\n", node, lost_term_index);
       last_position[node] = lost_term_index
     }
  :: d_step {
       LOST_TERM && node == SINK && !IS_ELECTED(1) && lost_term_index == LOG_SIZE ->
       lost_term_index = leaders[0].commit_index
     }
#endif
  od
}
