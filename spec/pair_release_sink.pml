/* A sink of pair_release.pml: hold, propose, latch, close, adopt and restart. Each step covers one
 * more cue; several steps in a row are a message that covers several. */

#define SELF sinks[self]
#define ROUND ROUND_OF(self)
#define IS_ACTIVE (IS_ALIVE(self) && IS_MEMBER(self))
#define IS_ARBITER (IS_ACTIVE && ROUND.arbiter == self)
#define IS_WITNESS (IS_ACTIVE && ROUND.witness == self)
#define CAN_DECIDE (has_quorum || !IS(VOTERS_DECIDE))

#define IS_OPEN(cue) (ROUND.frame[cue] > (SKEW -> SELF.closed_frame : current_frame))
#define HAS_HELD(sink) \
  ((sink) >= SINKS || !ROUND.member_id[(sink) % SINKS] || \
   ROUND.hold[(sink) % SINKS] > SELF.proposal || \
   IS(HOLD_OF_EARLIER_ROUND) && rounds[ROUND.parent].hold[(sink) % SINKS] > SELF.proposal || \
   IS(NO_MEMBER_HOLD) && (sink) != self && (sink) != ROUND.witness)
#define IS_BEFORE_CUTOFF(cue) \
  (!SKEW || IS(LIMIT_SLOW_ARBITER_CLOCK) || (cue) < ROUND.kept || ROUND.frame[cue] > current_frame)

/* A cue can be acknowledged as soon as one sink knows of its release before its frame. */
inline set_release(index) {
  SELF.release = index;
  SELF.held = MAX(SELF.held, SELF.release);
  for (c : 0 .. CUES - 1) {
    if
    :: c < SELF.release && !acknowledged[c] && ROUND.frame[c] > current_frame &&
       ROUND.frame[c] != REFUSED && !RECOVERY -> acknowledged[c] = ROUND.frame[c]
    :: else
    fi
  }
  skip
}

inline send_hold(index) {
  SELF.held = index;
  printf("sink %d holds index %d in round %d\n", self, SELF.held, SELF.round);
  ROUND.hold[self] = SELF.held;
  discard_unused_state()
}

inline send_latch(index) {
  set_release(index);
  printf("sink %d latches index %d in round %d\n", self, SELF.release, SELF.round);
  ROUND.latch = SELF.release
}

/* The arbiter proposes no more in its round. */
inline close_round(sink) {
  sinks[sink].is_closed = true;
  sinks[sink].held = MAX(sinks[sink].proposal, ROUND_OF(sink).kept);
  ROUND_OF(sink).proposal = sinks[sink].proposal;
  ROUND_OF(sink).is_closed = true
}

inline adopt_round(number) {
  printf("sink %d adopts round %d\n", self, number);
  value = (IS(ADOPT_LOCALLY) -> MAX(SELF.release, SELF.proposal) : rounds[number].release);
  SELF.round = number;
  SELF.is_sealed = number <= SELF.promised_round && IS_MEMBER(self);
  SELF.promised_round = (number < SELF.promised_round -> SELF.promised_round : 0);
  SELF.is_closed = false;
  if
  :: IS_MEMBER(self) ->
     SELF.held = (IS(ADOPT_LOCALLY) -> SELF.held : ROUND.kept);
     set_release(value);
     SELF.proposal = (ROUND.arbiter == self -> SELF.release : 0);
     ROUND.latch = (IS(ADOPT_LOCALLY) -> MAX(ROUND.latch, SELF.release) : ROUND.latch);
     s = self ^ 1;
     CHECK(partner_is_not_fenced,
           IMPLIES(RECOVERY && IS_NAMED(s, number) && IS_MEMBER(s) && EPOCH_OF(s) >= fence[s / 2],
                   EPOCH_OF(s) >= EPOCH_OF(self)));
     fence[self / 2] = MAX(fence[self / 2], (IS(ASSERT_WITH_OUTPUT) -> 0 : EPOCH_OF(self)))
  :: else ->
     SELF.held = 0;
     SELF.release = 0;
     SELF.proposal = 0
  fi;
  discard_unused_state()
}

inline lose_marker() {
  printf("sink %d loses its marker\n", self);
  loss_count++;
  SELF.id = SELF.id + !IS(MEMBER_BY_NAME);
  SELF.round = committed_round;
  SELF.promised_round = 0;
  SELF.release = (IS(MEMBER_BY_NAME) -> ROUND.release : 0);
  SELF.held = SELF.release;
  SELF.proposal = SELF.release;
  SELF.is_sealed = false;
  SELF.is_closed = false;
  discard_unused_state()
}

/* Without the quorum, a sink learns of a round only from a live sink that has adopted it. */
#define HAS_ADOPTED(sink, number) \
  ((sink) < SINKS && IS_ALIVE(sink) && sinks[(sink) % SINKS].round == (number))
#define CAN_ADOPT(number) \
  ((number) > SELF.round && (number) <= last_round && IS_ALIVE(self) && \
   (rounds[(number) % ROUND_COUNT].is_committed || \
    IS(ADOPT_UNCOMMITTED) && rounds[(number) % ROUND_COUNT].is_extensible) && \
   (IS_MEMBER(self) || IS_NAMED(self, (number) % ROUND_COUNT)) && \
   (has_quorum || !IS(NO_PEER_ADOPTION) && (HAS_ADOPTED(0, number) || HAS_ADOPTED(1, number) || \
                                            HAS_ADOPTED(2, number) || HAS_ADOPTED(3, number))))

#define CLOSED_INDEX \
  MAX(MAX((IS(CLOSE_CLEARS_PROPOSED) -> 0 : ROUND.proposal), ROUND.kept), SELF.release)

proctype member(byte self) {
  do
  :: d_step {
       IS_ACTIVE && !is_recovering && !SELF.is_sealed && !SELF.is_closed && SELF.held < CUES &&
       IS_OPEN(SELF.held) -> send_hold(SELF.held + 1)
     }
  /* Kept cues are held from the adoption on, even if their frames are closed. */
  :: d_step {
       IS_ACTIVE && !SELF.is_sealed && !ROUND.is_closed && ROUND.kept > SELF.release &&
       ROUND.hold[self] < SELF.held && !is_recovering -> send_hold(SELF.held)
     }
  :: d_step {
       IS(HOLD_CHECKS_LAST_CUE) && IS_ACTIVE && !SELF.is_sealed && SELF.held < CUES &&
       IS_OPEN(CUES - 1) -> send_hold(CUES)
     }
  :: d_step {
       IS_ARBITER && !SELF.is_sealed && !SELF.is_closed && SELF.proposal < SELF.held &&
       HAS_HELD(0) && HAS_HELD(1) && HAS_HELD(2) && HAS_HELD(3) &&
       IS_BEFORE_CUTOFF(SELF.proposal) && (!ROUND.is_deposed || SELF.proposal < CUES - 1) ->
       SELF.proposal++;
       is_last_cue_committed = is_last_cue_committed || RESTAMP && SELF.proposal == CUES;
       printf("sink %d proposes index %d in round %d\n", self, SELF.proposal, SELF.round);
       ROUND.proposal = (ROUND.is_closed -> ROUND.proposal : SELF.proposal);
       if
       :: ROUND.witness == self || IS(NO_LATCH) || IS(HOLD_IS_LATCH) -> send_latch(SELF.proposal)
       :: else
       fi
     }
  :: d_step {
       IS_WITNESS && !SELF.is_sealed && ROUND.proposal > SELF.release && CAN_DECIDE &&
       !(IS(PROMISE_STOPS_LATCH) && SELF.promised_round) ->
       if
       :: IS(WITNESS_REFUSES_LATE) && !IS_OPEN(SELF.release) -> SELF.is_sealed = true
       :: else -> send_latch(SELF.release + 1)
       fi
     }
  /* The cutoff, or the timeout of a hold. */
  :: d_step {
       IS_ARBITER && !SELF.is_closed && CAN_DECIDE ->
       printf("sink %d closes round %d at index %d\n", self, SELF.round, SELF.proposal);
       close_round(self);
       discard_unused_state()
     }
  :: d_step {
       IS_ACTIVE && ROUND.latch > SELF.release ->
       set_release(SELF.release + 1);
       printf("sink %d learns of release %d\n", self, SELF.release)
     }
  /* A sealed plain member has reported its hold, and the leader may keep those cues. */
  :: d_step {
       IS_ACTIVE && ROUND.is_closed && SELF.held > CLOSED_INDEX && ROUND.arbiter != self &&
       (!SELF.is_sealed || ROUND.witness == self || IS(SEALED_MEMBER_ACCEPTS_CLOSE)) ->
       printf("sink %d learns that round %d is closed\n", self, SELF.round);
       SELF.held = CLOSED_INDEX
     }
  :: d_step { CAN_ADOPT(1) -> adopt_round(1) }
  :: d_step { CAN_ADOPT(2) -> adopt_round(2) }
  :: d_step { CAN_ADOPT(3) -> adopt_round(3) }
  :: d_step { CAN_ADOPT(4) -> adopt_round(4) }
  :: d_step { loss_count < LOSSES && LOSS_SET & BIT(self) -> lose_marker() }
  :: d_step {
       WITHDRAW && IS_ARBITER && !SELF.is_sealed && IS_NAMED(ROUND.witness, SELF.round) &&
       IS_ALIVE(ROUND.witness) && sinks[ROUND.witness].round == SELF.round &&
       sinks[ROUND.witness].is_sealed && SELF.proposal > sinks[ROUND.witness].release ->
       SELF.proposal = sinks[ROUND.witness].release;
       printf("sink %d withdraws to index %d\n", self, SELF.proposal);
       close_round(self)
     }
  :: d_step {
       IS(WITNESS_CLOSES) && IS_WITNESS && ROUND.arbiter != self && SELF.held > SELF.release ->
       printf("the witness states that index %d is not released\n", SELF.held);
       SELF.is_sealed = true;
       SELF.held = SELF.release
     }
  :: d_step {
       IS(MARKER_OMITS_CLOSE) && SELF.is_closed && !SELF.is_sealed ->
       printf("sink %d restarts and forgets that it closed its round\n", self);
       SELF.is_closed = false
     }
  :: d_step { IS(MARKER_OMITS_SEAL) && SELF.is_sealed -> SELF.is_sealed = false }
  od
}
