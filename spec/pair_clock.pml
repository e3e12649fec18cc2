/* Sink pairs, which are not built yet: changes of the clock source, and new eras.
 *
 * A timeline is one choice of the show time's origin. Nodes on the same timeline differ only by
 * their error bounds, which are not modelled. The last node is a voter or a player. Every round is
 * committed. A leader may start an era at any time, because the reports that no sink has the time
 * can be stale. A restart loses the time and keeps the marker. */

#include "common.pml"

#ifndef SINKS
#define SINKS 2 /* 2 or 4. */
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

mtype = {
  RESTART_STARTS_ERA, PRESENT_ANY_ERA, START_BEFORE_ADOPTION, RANK_BY_GENERATION, REACH_NEW_SOURCE,
  REACH_COLD_START
};

PROPERTY one_timeline;          /* No display shows a timeline after any has shown a later one. */
PROPERTY follows_latest_source; /* At rest, every node follows the last round's arbiter. */
PROPERTY unreachable;

#define PAIRS (SINKS / 2)

typedef Round {
  byte member_set;
  byte arbiter;
  byte era; /* The round that started it. */
  byte epoch[PAIRS];
  byte adopted_set
}
Round rounds[ROUNDS + 1];
byte last_round;

typedef Clock {
  byte timeline; /* 0 if the node has no time. Only the properties read its value. */
  byte era;
  byte rank;
  byte source_round /* Only the properties read it. */
}
Clock clocks[SINKS + 1];
byte timeline_count = 1;

byte adopted_round[SINKS + 1];
bool has_started_era[SINKS + 1]; /* In the adopted round. It is in the marker. */
byte restart_count;
bool is_at_rest;

byte fence[PAIRS];
byte shown_timeline;

#define ROUND_OF(sink) rounds[adopted_round[sink]]
#define IS_MEMBER(node) (ROUND_OF(node).member_set & BIT(node))
#define IS_LOCKED(node) (clocks[node].timeline && clocks[node].era == ROUND_OF(node).era)
#define IS_ARBITER(node) (ROUND_OF(node).arbiter == (node))
/* Sink 0 stands for a host that has been replaced once. */
#define RANK(node) (IS(RANK_BY_GENERATION) -> (node) == 0 : adopted_round[node])
#define IS_SOURCE(node) \
  (IS_ARBITER(node) && IS_LOCKED(node) && clocks[node].source_round == adopted_round[node])
#define SELF clocks[self]

hidden byte s, value;

/* The arbiter continues its own estimate, unless that follows a later round's source. */
inline try_become_source() {
  if
  :: IS_ARBITER(self) && IS_LOCKED(self) && SELF.source_round <= adopted_round[self] ->
     SELF.rank = RANK(self);
     SELF.source_round = adopted_round[self]
  :: else
  fi
}

inline append_round(new_members, new_arbiter, starts_era) {
  last_round++;
  printf("round %d: member_set %d, arbiter %d, starts_era %d\n", last_round, new_members,
         new_arbiter, starts_era);
  rounds[last_round].member_set = new_members;
  rounds[last_round].arbiter = new_arbiter;
  rounds[last_round].era = (starts_era -> last_round : rounds[last_round - 1].era);
  for (s : 0 .. PAIRS - 1) {
    value = rounds[last_round - 1].member_set & ~new_members & 3 << 2 * s;
    rounds[last_round].epoch[s] = (value -> last_round : rounds[last_round - 1].epoch[s])
  }
  skip
}

inline check_output(sink) {
  if
  :: IS_MEMBER(sink) && (IS_LOCKED(sink) || IS(PRESENT_ANY_ERA) && clocks[sink].timeline) &&
     ROUND_OF(sink).epoch[sink / 2] >= fence[sink / 2] ->
     printf("sink %d is shown on timeline %d\n", sink, clocks[sink].timeline);
     CHECK(one_timeline, clocks[sink].timeline >= shown_timeline);
     shown_timeline = clocks[sink].timeline;
     CHECK(unreachable, !(IS(REACH_NEW_SOURCE) && !IS_MEMBER(0) && IS_SOURCE(sink) &&
                          shown_timeline == 1 && clocks[SINKS].source_round > 0));
     CHECK(unreachable, !(IS(REACH_COLD_START) && restart_count > SINKS && shown_timeline > 1 &&
                          !IS_ARBITER(sink)))
  :: else
  fi
}

/* A reply has the rank of the source that its estimate follows, not of its sender's round. */
#define CAN_FOLLOW(other) \
  ((other) <= SINKS && clocks[(other) % (SINKS + 1)].timeline && \
   (!SELF.timeline || clocks[(other) % (SINKS + 1)].rank > SELF.rank))

inline follow_clock(other) {
  printf("node %d takes the time from node %d\n", self, other);
  value = other % (SINKS + 1);
  SELF.timeline = clocks[value].timeline;
  SELF.era = clocks[value].era;
  SELF.rank = clocks[value].rank;
  SELF.source_round = clocks[value].source_round;
  try_become_source()
}

proctype follower(byte self) {
  byte choice;
  do
  :: d_step { CAN_FOLLOW(0) -> follow_clock(0) }
  :: d_step { CAN_FOLLOW(1) -> follow_clock(1) }
  :: d_step { CAN_FOLLOW(2) -> follow_clock(2) }
  :: d_step { CAN_FOLLOW(3) -> follow_clock(3) }
  :: d_step { CAN_FOLLOW(4) -> follow_clock(4) }
  :: atomic {
       self < SINKS && adopted_round[self] < last_round ->
       CHOOSE(choice, adopted_round[self] + 1, last_round);
       d_step {
         printf("sink %d adopts round %d\n", self, choice);
         adopted_round[self] = choice;
         has_started_era[self] = ROUND_OF(self).era != choice;
         value = IS_MEMBER(self) && ROUND_OF(self).era == choice;
         ROUND_OF(self).adopted_set = ROUND_OF(self).adopted_set | value << self;
         s = self / 2;
         fence[s] = (IS_MEMBER(self) -> MAX(fence[s], ROUND_OF(self).epoch[s]) : fence[s]);
         try_become_source();
         choice = 0
       }
     }
  /* Once every member has adopted the entry, no display accepts the earlier era. */
  :: d_step {
       IS_ARBITER(self) && ROUND_OF(self).era == adopted_round[self] &&
       SELF.source_round <= adopted_round[self] &&
       (!has_started_era[self] || IS(RESTART_STARTS_ERA) && !SELF.timeline) &&
       (ROUND_OF(self).adopted_set == ROUND_OF(self).member_set || IS(START_BEFORE_ADOPTION)) ->
       timeline_count++;
       printf("sink %d starts timeline %d\n", self, timeline_count);
       has_started_era[self] = true;
       SELF.timeline = timeline_count;
       SELF.era = adopted_round[self];
       try_become_source()
     }
  :: d_step {
       !is_at_rest && restart_count < RESTARTS && SELF.timeline ->
       printf("node %d restarts\n", self);
       restart_count++;
       SELF.timeline = 0;
       SELF.era = 0;
       SELF.rank = 0;
       SELF.source_round = 0
     }
  :: d_step { !is_at_rest && self < SINKS -> check_output(self) }
  od
}

/* With four sinks, pair 1 keeps its members. */
proctype environment() {
  byte members, arbiter_choice, era_choice;
  do
  :: atomic {
       !is_at_rest && last_round < ROUNDS ->
       CHOOSE(members, BIT(SINKS) - 3, BIT(SINKS) - 1);
       CHOOSE(arbiter_choice, 0, PAIRS);
       CHOOSE(era_choice, 0, 1);
       d_step {
         if
         :: members & BIT(arbiter_choice) -> append_round(members, arbiter_choice, era_choice)
         :: else
         fi;
         members = 0; arbiter_choice = 0; era_choice = 0
       }
     }
  :: d_step { !is_at_rest -> is_at_rest = true }
  :: atomic {
       timeout && IS_SOURCE(rounds[last_round].arbiter) ->
       d_step {
         for (s : 0 .. SINKS) {
           CHECK(follows_latest_source,
                 clocks[s].source_round == last_round &&
                 clocks[s].timeline == clocks[rounds[last_round].arbiter].timeline)
         }
         skip
       }
     }
  od
}

init {
  byte index;
  atomic {
    rounds[0].member_set = BIT(SINKS) - 1;
    rounds[0].adopted_set = BIT(SINKS) - 1;
    has_started_era[0] = true;
    for (index : 0 .. SINKS) {
      clocks[index].timeline = 1;
      clocks[index].rank = RANK(0);
      run follower(index)
    }
    run environment()
  }
}
