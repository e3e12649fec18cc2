/* Sink pairs, which are not built yet: the mute register of one pair while its members change.
 *
 * Every round is committed; pair_release.pml covers the others. Command k has version k, and can
 * reach any sink at any later time, directly or through another node's copy. */

#include "common.pml"

#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef COMMANDS
#define COMMANDS 2 /* Odd ones mute, and even ones restore. */
#endif
#ifndef LOSSES
#define LOSSES 1 /* Restarts without the marker and the disk. */
#endif

mtype = {
  MERGE_BEFORE_JOINING, MERGE_FROM_UNMERGED, REJOIN_WITHOUT_MERGE, REPLY_WITHOUT_ROUND,
  MAIN_DECIDES_MUTE, LIMIT_UNREACHABLE_MEMBER, LIMIT_NO_MERGED_MEMBER, REACH_JOINER_MUTED
};

PROPERTY acknowledged_holds; /* If the answer names no sink, the display obeys the last command. */
PROPERTY either_mutes;       /* A current output that has the last mute blacks the display. */
PROPERTY unreachable;

typedef Round {
  byte member_id[2];
  byte joined_round[2]; /* The sink has been a member in every round since this one. */
  byte epoch;
  byte reply_set /* The members that have answered the last command in this round. */
}
Round rounds[ROUNDS + 1];
byte last_round;

typedef Sink {
  byte id;
  byte round;
  byte merged_round; /* It has every command that was acknowledged in an earlier round. */
  byte version
}
Sink sinks[2];
byte loss_count;

byte last_version;
bool is_acknowledged;
byte fence;

#define ROUND_OF(sink) rounds[sinks[sink].round]
#define IS_MEMBER(sink) (ROUND_OF(sink).member_id[sink] == sinks[sink].id)
#define IS_MERGED(sink) \
  (IS_MEMBER(sink) && sinks[sink].merged_round >= ROUND_OF(sink).joined_round[sink])
#define IS_CURRENT(sink, output_set) \
  ((output_set) & BIT(sink) && IS_MERGED(sink) && ROUND_OF(sink).epoch >= fence)
#define IS_MUTE(number) ((number) % 2)
#define MEMBER_SET(number) \
  ((rounds[number].member_id[0] > 0) + 2 * (rounds[number].member_id[1] > 0))
#define SELF sinks[self]
#define PARTNER sinks[1 - self]

hidden byte s, r, is_muted, reply_set;

inline append_round(member_set) {
  last_round++;
  printf("round %d: member_set %d\n", last_round, member_set);
  rounds[last_round].epoch = rounds[last_round - 1].epoch;
  for (s : 0 .. 1) {
    rounds[last_round].member_id[s] = (member_set & BIT(s) -> sinks[s].id : 0);
    if
    :: rounds[last_round].member_id[s] == rounds[last_round - 1].member_id[s] ->
       rounds[last_round].joined_round[s] = rounds[last_round - 1].joined_round[s]
    :: else ->
       rounds[last_round].joined_round[s] = (IS(REJOIN_WITHOUT_MERGE) && sinks[s].id == 1 -> 0
                                                                                : last_round);
       rounds[last_round].epoch = (rounds[last_round - 1].member_id[s] -> last_round
                                                                       : rounds[last_round].epoch)
    fi
  }
  skip
}

/* The answer names no sink if all members of one round have replied in that round. */
inline try_acknowledge() {
  reply_set = 0;
  for (r : 0 .. last_round) {
    reply_set = reply_set | rounds[r].reply_set;
    is_acknowledged = is_acknowledged || rounds[r].reply_set == MEMBER_SET(r)
  }
  is_acknowledged = is_acknowledged || IS(LIMIT_UNREACHABLE_MEMBER) && reply_set ||
                    IS(REPLY_WITHOUT_ROUND) && !(MEMBER_SET(last_round) & ~reply_set) &&
                    sinks[0].id == 1 && sinks[1].id == 1;
  printf("command %d: is_acknowledged %d\n", last_version, is_acknowledged)
}

inline check_display(output_set) {
  is_muted = false;
  for (s : 0 .. 1) {
    is_muted = is_muted || IS_CURRENT(s, output_set) && IS_MUTE(sinks[s].version) &&
                           !(IS(MAIN_DECIDES_MUTE) && s == 1 && IS_CURRENT(0, output_set))
  }
  for (s : 0 .. 1) {
    if
    :: IS_CURRENT(s, output_set) ->
       CHECK(acknowledged_holds, IMPLIES(is_acknowledged, is_muted == IS_MUTE(last_version)));
       CHECK(either_mutes,
             IMPLIES(IS_MUTE(last_version) && sinks[s].version == last_version, is_muted));
       CHECK(unreachable, !(IS(REACH_JOINER_MUTED) && is_acknowledged && is_muted &&
                            sinks[s].id > 1 && MEMBER_SET(sinks[s].round) == BIT(s)))
    :: else
    fi
  }
  skip
}

proctype member(byte self) {
  byte choice;
  do
  :: d_step { SELF.version < last_version -> SELF.version++ }
  :: d_step {
       SELF.version == last_version && last_version && IS_MEMBER(self) && !is_acknowledged ->
       printf("sink %d replies in round %d\n", self, SELF.round);
       ROUND_OF(self).reply_set = ROUND_OF(self).reply_set | BIT(self);
       try_acknowledge()
     }
  :: atomic {
       SELF.round < last_round ->
       CHOOSE(choice, SELF.round + 1, last_round);
       d_step {
         printf("sink %d adopts round %d\n", self, choice);
         SELF.round = choice;
         fence = (IS_MEMBER(self) -> MAX(fence, ROUND_OF(self).epoch) : fence);
         choice = 0
       }
     }
  /* A copy of the registers carries its sender's round, if the sender is a merged member. */
  :: d_step {
       IS_MERGED(1 - self) || IS(MERGE_FROM_UNMERGED) && IS_MEMBER(1 - self) ->
       printf("sink %d merges version %d of round %d\n", self, PARTNER.version, PARTNER.round);
       SELF.version = MAX(SELF.version, PARTNER.version);
       SELF.merged_round = MAX(SELF.merged_round,
                               PARTNER.round + (IS(MERGE_BEFORE_JOINING) && !IS_MEMBER(self)))
     }
  /* It has only the copies of voters, which the command need not have reached. */
  :: d_step {
       IS(LIMIT_NO_MERGED_MEMBER) && MEMBER_SET(SELF.round) == BIT(self) ->
       SELF.merged_round = SELF.round
     }
  :: d_step {
       loss_count < LOSSES ->
       printf("sink %d loses its marker and its disk\n", self);
       loss_count++;
       SELF.id++;
       SELF.merged_round = 0;
       SELF.version = 0
     }
  od
}

proctype environment() {
  do
  :: d_step {
       last_version < COMMANDS ->
       last_version++;
       is_acknowledged = false;
       for (r : 0 .. last_round) { rounds[r].reply_set = 0 }
       skip
     }
  :: d_step { last_round < ROUNDS -> append_round(1) }
  :: d_step { last_round < ROUNDS -> append_round(2) }
  :: d_step { last_round < ROUNDS -> append_round(3) }
  :: d_step { check_display(1); check_display(2); check_display(3) }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. 1) {
      sinks[index].id = 1;
      rounds[0].member_id[index] = 1;
      run member(index)
    }
    run environment()
  }
}
