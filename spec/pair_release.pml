/* Sink pairs, which are not built yet: rounds, the release and the display's merge rule.
 *
 * Sinks 2p and 2p + 1 are the main and the backup of pair p. Index k covers cues 0 to k - 1. A sent
 * message stays deliverable until no sink can use it. Players are the worst case: a sink can always
 * find a record that matches its own history. A restart with the marker changes nothing, because
 * all of `Sink` is in the marker. */

#include "common.pml"

#ifndef SINKS
#define SINKS 2 /* 2 or 4. */
#endif
#ifndef CUES
#define CUES 1
#endif
#ifndef CANCEL
#define CANCEL 0 /* If 1, cue 1 cancels cue 0. */
#endif
#ifndef FRAMES
#define FRAMES 2
#endif
#ifndef ROUNDS
#define ROUNDS 1 /* Reschedule entries after the initial one, committed or not. */
#endif
#ifndef FIRST_WITNESS
#define FIRST_WITNESS (SINKS / 2) /* The first arbiter is sink 0. */
#endif
#ifndef CHANGES
#define CHANGES SINKS /* The most sinks that one entry adds or removes. */
#endif
#ifndef ELECTIONS
#define ELECTIONS 0 /* If 1, an entry may commit late or never, and logs may fork. */
#endif
#ifndef RESTAMP
#define RESTAMP 0 /* If 1, a new leader may lack the last cue, and stamp its retry. */
#endif
#ifndef LOSSES
#define LOSSES 0 /* Lost markers. */
#endif
#ifndef LOSS_SET
#define LOSS_SET 15 /* The sinks that can lose one. */
#endif
#ifndef OFF_AIR
#define OFF_AIR 0 /* If 1, the operator can declare sinks lost that are still running. */
#endif
#ifndef EVIDENCE
#define EVIDENCE 0 /* If 1, a sink's last presented tick and release outlive its marker. */
#endif
#ifndef SKEW
#define SKEW 0 /* If 0, no step reads a clock. If 1, only the arbiter's is right. */
#endif
#ifndef RECOVERY
#define RECOVERY 0 /* If 1, a sink or the quorum fails, and the other sinks must resume. */
#endif
#ifndef WITHDRAW
#define WITHDRAW 0 /* If 1, an unsealed arbiter withdraws what a sealed witness has not latched. */
#endif

mtype = {
  WITNESS_CLOSES, DISPLAY_WITHOUT_MEMORY, ADOPT_LOCALLY, MEMBER_BY_NAME, SEAL_BOTH,
  WITNESS_REFUSES_LATE, VOTERS_DECIDE, PREFER_GREATER_SEQUENCE, HOLD_IS_LATCH, KEEP_WITHOUT_ARBITER,
  NO_LATCH, NO_MEMBER_HOLD, HOLD_OF_EARLIER_ROUND, HOLD_CHECKS_LAST_CUE, DOUBT_FROM_FIRST_CUE,
  CLOSE_CLEARS_PROPOSED, ASSERT_WITH_OUTPUT, EXCLUDED_PRESENTS, EMPTY_PAIR, ADOPT_UNCOMMITTED,
  SEAL_COMMITTED_ROUND, NO_PROMISE, REPORT_EARLIER_ROUND, PROMISE_STOPS_LATCH, MARKER_OMITS_CLOSE,
  MARKER_OMITS_SEAL, MEMBER_REPORTS_RELEASE, SEAL_ONE_MEMBER, SEALED_MEMBER_ACCEPTS_CLOSE,
  KEEP_BY_INDEX, KEPT_IS_RELEASED, KEPT_IS_NOT_INHERITED, EVIDENCE_IN_DOUBT,
  EVIDENCE_OF_EARLIER_ROUND, NO_PEER_ADOPTION, ADMIT_EARLY, MOVE_CANCEL_PAST_TARGET,
  LIMIT_SEALED_WITNESS, LIMIT_BOTH_SEALED, LIMIT_SLOW_ARBITER_CLOCK, LIMIT_KEPT_CUE,
  REACH_SURVIVOR_RESUMES, REACH_MOVED_CUE, REACH_POWER_LOSS
};

PROPERTY no_split;              /* The displays show one history in a tick. */
PROPERTY no_rewind;             /* A cue that was shown stays in effect, with its frame. */
PROPERTY no_skip;               /* No cue takes effect at a frame that was shown without it. */
PROPERTY shown_is_logged;       /* The committed log has each shown cue at its frame. */
PROPERTY acknowledged_runs;     /* The log and every picture have each acknowledged cue. */
PROPERTY cancelled_never_runs;
PROPERTY doubt_ends;            /* With RECOVERY, the live sinks resume. */
PROPERTY partner_is_not_fenced; /* With RECOVERY, no assertion fences a member of its round. */
PROPERTY unreachable;

#define PAIRS (SINKS / 2)
#define ROUND_COUNT (1 + ROUNDS + RECOVERY)
#define REFUSED (FRAMES + 1)
#define NONE 255

/* A Reschedule entry, and the messages of its round. Rounds are numbered as they are appended. */
typedef Round {
  unsigned parent : 3;
  unsigned arbiter : 2;
  unsigned witness : 2;
  unsigned release : 2;
  unsigned kept : 2;     /* Cues below this index keep their frames. At least `release`. */
  bool is_committed;
  bool is_extensible;    /* A leader that can still commit may have it last in its log. */
  bool is_deposed;       /* With RESTAMP: its leader can no longer commit the last cue. */
  unsigned proposal : 2;
  unsigned latch : 2;
  bool is_closed;        /* RoundClosed, which names `proposal`. */
  unsigned omitted_index : 2; /* With EVIDENCE: a member has presented its frame without it. */
  unsigned kept_cues : 3; /* History: the cues that a power loss left undecided, */
  unsigned excused : 4;   /* and the sinks that could not say what they had shown. */
  byte member_id[SINKS]; /* 0 for no member. */
  byte epoch[PAIRS];
  byte frame[CUES];
  byte hold[SINKS]
}
Round rounds[ROUND_COUNT];
byte last_round;
byte committed_round;
bool is_last_cue_committed; /* Only with RESTAMP. */

typedef Sink {
  unsigned id : 3;
  unsigned round : 3;
  unsigned promised_round : 3;
  unsigned held : 2;
  unsigned release : 2;
  unsigned proposal : 2;
  unsigned closed_frame : 3; /* Only with SKEW. */
  bool is_sealed;
  bool is_closed
}
Sink sinks[SINKS];
byte loss_count;

#define ROUND_OF(sink) rounds[sinks[sink].round]
#define IS_NAMED(sink, number) (rounds[number].member_id[sink] == sinks[sink].id)
#define IS_MEMBER(sink) IS_NAMED(sink, sinks[sink].round)
#define EPOCH_OF(sink) ROUND_OF(sink).epoch[(sink) / 2]

byte fence[PAIRS];  /* The display's one number. */
byte current_frame; /* The last frame that the displays have shown. */

bool is_recovering;
bool has_quorum = true;
byte dead_sinks;
#define IS_ALIVE(sink) (!(dead_sinks & BIT(sink)))

/* History variables, which only the properties read. Each value is a frame. */
byte acknowledged[CUES];
byte shown[CUES];
byte omitted[SINKS * CUES]; /* Per sink only if the loss of a sink can excuse some. */
#define OMITTED(sink, cue) omitted[(LOSSES || OFF_AIR) * (sink) * CUES + (cue)]
bool was_blank; /* Only for the REACH variants. */

/* Temporaries of one d_step. */
hidden byte c, s, r, p, value, permitted, selected, picture, tick_picture, doubt_set, lowest_epoch;

/* Merges states that differ only in what no sink can read any more. */
inline discard_unused_state() {
  for (r : 0 .. last_round) {
    value = rounds[r].is_extensible;
    for (s : 0 .. SINKS - 1) { value = value || sinks[s].round <= r && IS_NAMED(s, r) }
    s = rounds[r].arbiter;
    permitted = value && IS_NAMED(s, r) &&
                (sinks[s].round < r || sinks[s].round == r && !sinks[s].is_closed);
    if
    :: !permitted && !IS(HOLD_OF_EARLIER_ROUND) && !IS(MARKER_OMITS_CLOSE) && !IS(MEMBER_BY_NAME) ->
       for (s : 0 .. SINKS - 1) { rounds[r].hold[s] = 0 }
    :: else
    fi;
    if
    :: !value && !IS(EXCLUDED_PRESENTS) ->
       for (s : 0 .. SINKS - 1) { rounds[r].member_id[s] = 0; rounds[r].epoch[s / 2] = 0 }
       for (c : 0 .. CUES - 1) { rounds[r].frame[c] = 0 }
       rounds[r].arbiter = 0;
       rounds[r].witness = 0;
       rounds[r].release = 0;
       rounds[r].kept = 0;
       rounds[r].proposal = 0;
       rounds[r].latch = 0;
       rounds[r].is_closed = false
    :: else
    fi
  }
  skip
}

#include "pair_release_display.pml"
#include "pair_release_sink.pml"
#include "pair_release_leader.pml"

/* After the failure no new cue is held, so a state without a step is one in which the sinks wait
 * for good. Without the quorum, the arbiter and the witness must be alive. With it, one of them. */
inline start_recovery(failed_sink, keeps_quorum) {
  permitted = true;
  for (r : 0 .. last_round) {
    value = (rounds[r].arbiter == failed_sink) + (rounds[r].witness == failed_sink);
    permitted = permitted && (value <= keeps_quorum || !rounds[r].member_id[rounds[r].arbiter])
  }
  if
  :: permitted ->
     printf("sink %d fails (%d is none), keeps_quorum %d\n", failed_sink, SINKS, keeps_quorum);
     is_recovering = true;
     has_quorum = keeps_quorum;
     dead_sinks = (failed_sink < SINKS -> BIT(failed_sink) : 0);
     /* Every message is lost, except those that a live sink repeats. */
     for (r : 0 .. last_round) {
       s = rounds[r].arbiter;
       value = IS_ALIVE(s) && sinks[s].round == r;
       rounds[r].proposal = (value -> rounds[r].proposal : rounds[r].release);
       rounds[r].is_closed = rounds[r].is_closed && value;
       s = rounds[r].witness;
       rounds[r].latch = (IS_ALIVE(s) && sinks[s].round == r -> rounds[r].latch : 0)
     }
     skip
  :: else
  fi
}

proctype recovery() {
  byte choice;
  do
  :: atomic {
       !is_recovering ->
       CHOOSE(choice, 0, 2 * SINKS + 1);
       d_step { start_recovery(choice / 2, choice % 2); choice = 0 }
     }
  :: atomic {
       timeout && is_recovering ->
       d_step {
         value = 0;
         for (s : 0 .. SINKS - 1) {
           permitted = IS_ALIVE(s) && IS_MEMBER(s);
           CHECK(doubt_ends, IMPLIES(permitted, sinks[s].held == sinks[s].release));
           value = value | (permitted && EPOCH_OF(s) >= fence[s / 2]) << s / 2
         }
         CHECK(doubt_ends, IMPLIES(has_quorum || !dead_sinks, value == BIT(PAIRS) - 1))
       }
     }
  od
}

init {
  byte index, choice;
  atomic {
    for (index : 0 .. CUES - 1) {
      CHOOSE(choice, 1, FRAMES);
      rounds[0].frame[index] = choice;
      printf("cue %d is stamped with frame %d\n", index, choice)
    }
#if CANCEL
    rounds[0].frame[1] < rounds[0].frame[0];
#endif
    rounds[0].witness = FIRST_WITNESS;
    rounds[0].is_committed = true;
    rounds[0].is_extensible = true;
    for (index : 0 .. SINKS - 1) {
      sinks[index].id = 1;
      rounds[0].member_id[index] = 1;
      run member(index)
    }
    choice = 0;
    run leader();
    run displays();
#if RECOVERY
    run recovery()
#endif
  }
}
