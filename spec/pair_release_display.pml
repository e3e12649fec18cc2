/* The displays of pair_release.pml, and the properties of what they show. */

#define HAS_OUTPUT(sink, lost_set) \
  (!((lost_set) & BIT(sink)) && (IS_MEMBER(sink) || IS(EXCLUDED_PRESENTS)))
#define START_FRAME(sink, cue) \
  ((cue) < sinks[sink].release && ROUND_OF(sink).frame[cue] <= current_frame \
   -> ROUND_OF(sink).frame[cue] : 0)
/* The lost sinks may have shown a kept cue's frame without it. */
#define IS_EXCUSED(sink, cue) \
  (ROUND_OF(selected).kept_cues & BIT(cue) && ROUND_OF(selected).excused & BIT(sink) && \
   !IS(LIMIT_KEPT_CUE))

inline find_sinks_in_doubt() {
  doubt_set = 0;
  for (s : 0 .. SINKS - 1) {
    for (c : 0 .. CUES - 1) {
      value = c >= sinks[s].release && c < sinks[s].held && ROUND_OF(s).frame[c] <= current_frame &&
              (!IS(DOUBT_FROM_FIRST_CUE) || c == sinks[s].release) && !IS(PREFER_GREATER_SEQUENCE);
      doubt_set = doubt_set | value << s
    }
  }
  skip
}

/* The merge rule: at the highest asserted epoch, the main's picture, else the backup's. */
inline select_output(pair, lost_set) {
  lowest_epoch = (IS(DISPLAY_WITHOUT_MEMORY) -> 0 : fence[pair]);
  for (s : 2 * pair .. 2 * pair + 1) {
    lowest_epoch = (HAS_OUTPUT(s, lost_set) -> MAX(lowest_epoch, EPOCH_OF(s)) : lowest_epoch)
  }
  fence[pair] = MAX(fence[pair], lowest_epoch);
  selected = NONE;
  for (s : 2 * pair .. 2 * pair + 1) {
    if
    :: HAS_OUTPUT(s, lost_set) && EPOCH_OF(s) == lowest_epoch && !(doubt_set & BIT(s)) &&
       (selected == NONE ||
        IS(PREFER_GREATER_SEQUENCE) && sinks[s].release > sinks[selected].release) -> selected = s
    :: else
    fi
  }
  skip
}

inline check_picture() {
  picture = 0;
  for (c : 0 .. CUES - 1) { picture = picture * (FRAMES + 1) + START_FRAME(selected, c) }
  printf("frame %d: display %d shows sink %d, picture %d\n", current_frame, selected / 2, selected,
         picture);
  CHECK(no_split, tick_picture == NONE || tick_picture == picture);
  tick_picture = picture;
  for (c : 0 .. CUES - 1) {
    value = START_FRAME(selected, c);
    CHECK(no_rewind, shown[c] == 0 || shown[c] == value);
    for (s : 0 .. SINKS - 1) {
      CHECK(no_skip, value == 0 || OMITTED(s, c) < value || IS_EXCUSED(s, c))
    }
    CHECK(no_skip, value || c >= ROUND_OF(selected).kept ||
                   ROUND_OF(selected).frame[c] > current_frame);
    shown[c] = value;
    OMITTED(selected, c) = (value -> OMITTED(selected, c) : current_frame)
  }
#if CANCEL
  CHECK(cancelled_never_runs, IMPLIES(acknowledged[1] && shown[0], shown[1]));
#endif
  CHECK(unreachable, !(IS(REACH_SURVIVOR_RESUMES) && was_blank && shown[0] == 1 &&
                       !ROUND_OF(selected).member_id[0] && sinks[0].round == 0));
  CHECK(unreachable, !(IS(REACH_MOVED_CUE) && shown[0] == 2 && acknowledged[0] &&
                       sinks[selected].round == ROUNDS && ROUND_OF(selected).parent == 0 &&
                       rounds[0].frame[0] == 1));
  CHECK(unreachable, !(IS(REACH_POWER_LOSS) && was_blank && shown[0] && acknowledged[0] == 1 &&
                       loss_count == SINKS && ROUND_OF(selected).kept_cues))
}

inline record_evidence(lost_set) {
  for (s : 0 .. SINKS - 1) {
    for (c : 0 .. CUES - 1) {
      if
      :: EVIDENCE && HAS_OUTPUT(s, lost_set) && (!(doubt_set & BIT(s)) || IS(EVIDENCE_IN_DOUBT)) &&
         c >= sinks[s].release && ROUND_OF(s).frame[c] <= current_frame &&
         (!ROUND_OF(s).omitted_index || c < ROUND_OF(s).omitted_index) ->
         ROUND_OF(s).omitted_index = c + 1
      :: else
      fi
    }
  }
  skip
}

/* An output in `lost_set` is late or missing, or lacks its record. */
inline show_tick(lost_set) {
  current_frame++;
  tick_picture = NONE;
  find_sinks_in_doubt();
  record_evidence(lost_set);
  for (p : 0 .. PAIRS - 1) {
    select_output(p, lost_set);
    if
    :: selected != NONE -> check_picture()
    :: else ->
       printf("frame %d: display %d is blank\n", current_frame, p);
       was_blank = IS(REACH_SURVIVOR_RESUMES) || IS(REACH_POWER_LOSS)
    fi
  }
  for (s : 0 .. SINKS - 1) {
    sinks[s].closed_frame = (SKEW && !(lost_set & BIT(s)) -> current_frame : sinks[s].closed_frame)
  }
  skip
}

/* Without SKEW, losing both outputs of a pair only hides a picture from the properties. */
#define IS_USEFUL(lost_set) (SKEW || ((lost_set) & 3) != 3 && ((lost_set) & 12) != 12)

proctype displays() {
  byte choice;
  do
  :: atomic {
       current_frame < FRAMES && !is_recovering ->
       CHOOSE(choice, 0, BIT(SINKS) - 1);
       d_step {
         if
         :: IS_USEFUL(choice) -> show_tick(choice)
         :: else
         fi;
         choice = 0
       }
     }
  :: d_step {
       !is_recovering ->
       for (c : 0 .. CUES - 1) {
         value = rounds[committed_round].frame[c];
         CHECK(acknowledged_runs, acknowledged[c] == 0 || acknowledged[c] == value);
         for (s : 0 .. SINKS - 1) {
           CHECK(acknowledged_runs, acknowledged[c] == 0 || OMITTED(s, c) < acknowledged[c])
         }
         CHECK(shown_is_logged, shown[c] == 0 || shown[c] == value)
       }
       skip
     }
  od
}
