/* The voters of pair_release.pml: seal, append a Reschedule and commit.
 *
 * There are no terms. Any entry that can still commit may be the last in some leader's log, which
 * covers any number of elections and of paused leaders. A sealed sink's report does not change, so
 * sealing and appending are one step. An entry that never commits is also a lost report. */

#define PARENT rounds[parent_round]
#define SEALED_ROUND (IS(SEAL_COMMITTED_ROUND) -> PARENT.parent : parent_round)
#define SEALED rounds[SEALED_ROUND]
#define ENTRY rounds[last_round]
#define HAS_MARKER(sink) \
  (IS_NAMED(sink, SEALED_ROUND) && (!OFF_AIR || method != BY_SURVIVORS || member_set & BIT(sink)))
#define CAN_SEAL(sink) (HAS_MARKER(sink) && IS_ALIVE(sink) && sinks[sink].round <= SEALED_ROUND)
#define STAYS(sink) (member_set & BIT(sink) && IS_NAMED(sink, parent_round))
#define IS_REMOVED(sink) (PARENT.member_id[sink] && !STAYS(sink))

#define BY_ARBITER 0
#define BY_WITNESS 1
#define BY_SURVIVORS 2

hidden byte new_release, new_kept, excused_set, change_count;

/* Leaves the reported release in `value`, and the highest index that can be released in `selected`.
 * A sink that has not adopted the round promises not to act in it, and reports nothing. */
inline seal_sink(sink) {
  printf("sink %d is sealed for round %d\n", sink, SEALED_ROUND);
  value = 0;
  selected = 0;
  if
  :: sinks[sink].round == SEALED_ROUND ->
     sinks[sink].is_sealed = true;
     value = MAX(sinks[sink].release, sinks[sink].proposal);
     selected = sinks[sink].held;
     if
     :: SEALED.arbiter == sink -> close_round(sink)
     :: else -> value = (IS(HOLD_IS_LATCH) -> selected : value)
     fi
  :: else ->
     sinks[sink].promised_round =
         (IS(NO_PROMISE) -> 0 : MAX(sinks[sink].promised_round, SEALED_ROUND));
     value = (IS(REPORT_EARLIER_ROUND) -> sinks[sink].proposal : 0)
  fi;
  new_release = MAX(new_release, value)
}

/* The arbiter and the witness are lost. Every release was held by every member, so the least hold
 * among the survivors is a bound, and none of them has omitted a cue below it. */
inline seal_survivors() {
  value = (IS(EVIDENCE_OF_EARLIER_ROUND) -> rounds[PARENT.parent].omitted_index
                                         : PARENT.omitted_index);
  new_kept = (value -> value - 1 : CUES);
  excused_set = BIT(SINKS) - 1;
  p = 0;
  for (s : 0 .. SINKS - 1) {
    excused_set = excused_set & ~(HAS_MARKER(s) << s);
    if
    :: HAS_MARKER(s) && !(IS(SEAL_ONE_MEMBER) && p) &&
       !(IS(KEEP_WITHOUT_ARBITER) && HAS_MARKER(SEALED.witness)) ->
       p++;
       seal_sink(s);
       new_kept = MIN(new_kept, (IS(MEMBER_REPORTS_RELEASE) -> value : selected))
    :: else
    fi
  }
  skip
}

/* With two sinks any assignment is possible. With four, a role moves only if its sink leaves. */
inline assign_roles(is_swapped) {
  value = (member_set & BIT(PARENT.arbiter) -> PARENT.arbiter : PARENT.witness);
  do
  :: !(member_set & BIT(value)) -> value = (value + 1) % SINKS
  :: else -> break
  od;
  selected = (PARENT.witness != value -> PARENT.witness : value ^ PAIRS);
  do
  :: member_set != BIT(value) && (selected == value || !(member_set & BIT(selected))) ->
     selected = (selected + 1) % SINKS
  :: else -> break
  od;
  selected = (member_set == BIT(value) -> value : selected);
  ENTRY.arbiter = (is_swapped -> selected : value);
  ENTRY.witness = (is_swapped -> value : selected)
}

/* Sets `permitted` if the leader may append the chosen entry. Safety needs no RECOVERY guard. */
inline check_entry() {
  permitted = PARENT.is_extensible;
  change_count = 0;
  for (s : 0 .. SINKS - 1) {
    change_count = change_count + (!(member_set & BIT(s)) != !PARENT.member_id[s]);
    permitted = permitted && (member_set & 3 << (s & 2) || IS(EMPTY_PAIR));
    /* A sink joins only when a partner that stays has asserted the pair's epoch. */
    if
    :: RECOVERY && !IS(ADMIT_EARLY) && member_set & BIT(s) && !STAYS(s) && STAYS(s ^ 1) ->
       permitted = permitted && !IS_REMOVED(s) && IS_MEMBER(s ^ 1) &&
                   EPOCH_OF(s ^ 1) == PARENT.epoch[s / 2]
    :: else
    fi
  }
  permitted = permitted && (change_count <= CHANGES || is_recovering);
  if
  :: method == BY_ARBITER -> permitted = permitted && CAN_SEAL(SEALED.arbiter)
  :: method == BY_WITNESS ->
     permitted = permitted && CAN_SEAL(SEALED.witness) && SEALED.witness != SEALED.arbiter &&
                 (!RECOVERY || !IS_ALIVE(SEALED.arbiter) ||
                  (WITHDRAW && !IS(WITNESS_REFUSES_LATE) || IS(LIMIT_SEALED_WITNESS)) &&
                  !(member_set & BIT(SEALED.arbiter)))
  :: method == BY_SURVIVORS ->
     permitted = permitted && !HAS_MARKER(SEALED.arbiter) &&
                 (!HAS_MARKER(SEALED.witness) || IS(KEEP_WITHOUT_ARBITER))
  fi;
  /* Without the quorum, no protocol ends the doubt once both sinks are sealed in one round. */
  s = (method == BY_ARBITER -> SEALED.witness : SEALED.arbiter);
  permitted = permitted && (!RECOVERY || is_recovering || IS(LIMIT_BOTH_SEALED) ||
                            IS(WITNESS_REFUSES_LATE) || IS(SEAL_BOTH) ||
                            SEALED.arbiter == SEALED.witness ||
                            !(sinks[s].round == SEALED_ROUND && sinks[s].is_sealed));
  permitted = permitted && (!IS(ADOPT_LOCALLY) || STAYS(PARENT.arbiter) || STAYS(PARENT.witness))
}

inline append_entry() {
  new_release = PARENT.release;
  new_kept = 0;
  excused_set = 0;
  for (s : 0 .. SINKS - 1) {
    if
    :: !IS(ADOPT_LOCALLY) && (s == SEALED.arbiter && method == BY_ARBITER ||
                              s == SEALED.witness && (method == BY_WITNESS || IS(SEAL_BOTH))) ->
       seal_sink(s)
    :: else
    fi
  }
  if
  :: method == BY_SURVIVORS -> seal_survivors()
  :: else
  fi;
  /* The holds name the replaced entry, so they say nothing about the one at its index. */
  new_kept = (is_restamped && !IS(KEEP_BY_INDEX) -> MIN(new_kept, CUES - 1) : new_kept);
  for (r : 0 .. last_round) { rounds[r].is_deposed = rounds[r].is_deposed || is_restamped }
  last_round++;
  ENTRY.parent = parent_round;
  ENTRY.is_extensible = true;
  ENTRY.kept = MAX(MAX(new_release, new_kept), (IS(KEPT_IS_NOT_INHERITED) -> 0 : PARENT.kept));
  ENTRY.release = (IS(KEPT_IS_RELEASED) -> ENTRY.kept : new_release);
  ENTRY.proposal = ENTRY.release;
  ENTRY.kept_cues = PARENT.kept_cues | (BIT(ENTRY.kept) - 1) & ~(BIT(new_release) - 1);
  ENTRY.excused = PARENT.excused | (ENTRY.kept > new_release -> excused_set : 0);
  for (c : 0 .. CUES - 1) {
    ENTRY.frame[c] = (c < ENTRY.kept || IS(ADOPT_LOCALLY) -> PARENT.frame[c]
                                                           : MAX(PARENT.frame[c], new_frame))
  }
  ENTRY.frame[CUES - 1] = (is_restamped -> new_frame : ENTRY.frame[CUES - 1]);
#if CANCEL
  ENTRY.frame[1] =
      (ENTRY.frame[1] < ENTRY.frame[0] || IS(MOVE_CANCEL_PAST_TARGET) -> ENTRY.frame[1] : REFUSED);
#endif
  for (s : 0 .. SINKS - 1) { ENTRY.member_id[s] = (member_set & BIT(s) -> sinks[s].id : 0) }
  for (p : 0 .. PAIRS - 1) {
    ENTRY.epoch[p] = (IS_REMOVED(2 * p) || IS_REMOVED(2 * p + 1) -> last_round : PARENT.epoch[p])
  }
  assign_roles(is_swapped);
  printf("round %d follows %d: member_set %d, arbiter %d, witness %d, ", last_round, parent_round,
         member_set, ENTRY.arbiter, ENTRY.witness);
  printf("release %d, kept %d, frame %d\n", ENTRY.release, ENTRY.kept, new_frame);
  if
  :: !ELECTIONS || is_recovering -> commit_round(last_round)
  :: else -> discard_unused_state()
  fi
}

inline commit_round(number) {
  printf("round %d commits\n", number);
  committed_round = number;
  rounds[committed_round].is_committed = true;
  for (r : 0 .. last_round) {
    rounds[r].is_extensible = r == committed_round ||
                              r > committed_round && rounds[rounds[r].parent].is_extensible
  }
  discard_unused_state()
}

/* Removes the dead sink. If it was its pair's last member, the partner joins. */
inline append_recovery_entry() {
  for (s : 0 .. SINKS - 1) {
    value = IS_ALIVE(s) && (PARENT.member_id[s] || !IS_ALIVE(s ^ 1));
    member_set = member_set | value << s
  }
  method = (IS_ALIVE(PARENT.arbiter) -> BY_ARBITER : BY_WITNESS);
  new_frame = REFUSED;
  check_entry();
  CHECK(doubt_ends, permitted);
  append_entry()
}

#define CAN_COMMIT(number) \
  (ELECTIONS && !is_recovering && (number) > committed_round && (number) <= last_round && \
   rounds[(number) % ROUND_COUNT].parent == committed_round)

bool has_recovery_round;

proctype leader() {
  byte parent_round, member_set, method, new_frame, is_swapped, is_restamped;
  do
  :: atomic {
       !is_recovering && last_round < ROUNDS ->
       CHOOSE(parent_round, committed_round, last_round);
       CHOOSE(method, BY_ARBITER, (LOSSES || OFF_AIR -> BY_SURVIVORS : BY_WITNESS));
       CHOOSE(member_set, 1, BIT(SINKS) - 1);
       d_step { check_entry() }
       if
       :: permitted ->
          CHOOSE(new_frame, current_frame + 1, REFUSED);
          CHOOSE(is_swapped, 0, (SINKS == 2 && member_set == 3));
          CHOOSE(is_restamped, 0, (RESTAMP && !is_last_cue_committed && PARENT.kept < CUES));
          d_step { append_entry(); is_restamped = 0 }
       :: else
       fi;
       d_step { parent_round = 0; member_set = 0; method = 0; new_frame = 0; is_swapped = 0 }
     }
#if RECOVERY
  :: atomic {
       is_recovering && has_quorum && !has_recovery_round ->
       CHOOSE(parent_round, committed_round, last_round);
       d_step {
         parent_round = (PARENT.is_extensible -> parent_round : committed_round);
         append_recovery_entry();
         has_recovery_round = true;
         parent_round = 0; member_set = 0; method = 0; new_frame = 0
       }
     }
#endif
  :: d_step { CAN_COMMIT(1) -> commit_round(1) }
  :: d_step { CAN_COMMIT(2) -> commit_round(2) }
  :: d_step { CAN_COMMIT(3) -> commit_round(3) }
  od
}
