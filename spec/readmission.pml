/* Raft with returning voters: the marker, Readmit entries, the four elections and generations.
 *
 * A vote or an acknowledgement is recorded when it is sent and counted at any later time, so it can
 * outlive its sender's disk. Any entry that was ever appended can reach any voter at any time. */

#include "common.pml"

#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3 /* Entries appended by all leaders together; at most 7. */
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 1
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef CRASHES
#define CRASHES 1 /* If 0, every fault loses records. */
#endif
#ifndef MIN_KIND
#define MIN_KIND ORDINARY /* MIN_KIND to MAX_KIND are the kinds of election that are enabled. */
#endif
#ifndef MAX_KIND
#define MAX_KIND MIN_KIND
#endif

mtype = {
  NO_MARKER, COUNT_EMPTY_VOTES, COUNT_RECOVERING_ACKS, ADMIT_BEFORE_COMMIT, ADMIT_WITHOUT_LOG,
  READMIT_BY_NAME, VOTE_BY_NAME, COLD_VOTE_BY_MAJORITY, COLD_COMMIT_BY_MAJORITY, COLD_COUNTS_EMPTY,
  ELECTOR_BY_NAME, KEEP_GENERATION, IGNORE_SINK_GENERATION, LIMIT_TWO_ROLLBACKS,
  LIMIT_SINK_MISSES_TERM, LIMIT_LOSS_WHILE_FORCED, REACH_READMITTED
};

PROPERTY one_leader_per_term;
PROPERTY commit_is_final;
PROPERTY unreachable;

#define ORDINARY 0
#define COLD 1
#define UNANIMOUS 2
#define FORCED 3

#define EMPTY 0
#define UNVERIFIED 1
#define ADMITTED 2

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define MAJORITY (VOTERS / 2 + 1)
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define QUORUM(kind) ((kind) == UNANIMOUS -> VOTERS : MAJORITY + ((kind) == COLD))
#define MIN_STANDING(kind) \
  ((kind) == ORDINARY -> ADMITTED \
                      : ((kind) == COLD && !IS(COLD_COUNTS_EMPTY) -> UNVERIFIED : EMPTY))
#define GENERATION_SIZE 8

/* In place of incarnation numbers, a restart replaces every reference to the voter with ENDED. */
#define ENDED VOTERS
#define NOBODY (VOTERS + 1)

/* Entries form a tree. A log is the path from entry 0 to its last entry. */
typedef Entry {
  byte term;
  byte path_set = 1;
  byte readmitted = NOBODY;
  byte admitted_ack_set;
  byte ack_set; /* Those that count in the quorum of the leader's election. */
  byte committed
}
Entry entries[ENTRIES + 1];
byte entry_count;
#define CONTAINS(last, entry) (entries[last].path_set & BIT(entry))
#define RANK(entry) (entries[entry].term * (ENTRIES + 1) + (entry))

typedef Voter {
  byte term = 1;
  byte voted_for;
  byte last_entry;
  byte standing = ADMITTED;
  byte role;
  byte kind; /* Of its election, if it is a candidate or a leader. */
  byte vote_set;
  byte elector_set /* In a recovery election: the voters that voted and have not restarted. */
}
Voter voters[VOTERS];
#define SELF voters[self]

byte sink_term;
byte campaign_count;
byte fault_count;

/* History variables, for the properties and the fault assumptions. */
int led_term_set = BIT(1);
byte last_committed;
byte damaged_set;     /* Voters that have lost records and are not yet readmitted. */
byte rolled_back_set; /* Those of them that do not know it. */
bool majority_was_damaged;
byte loss_term;       /* Commits of lower terms were given up by a recovery. */

hidden byte v, e;

inline become_follower(voter) {
  for (e : 1 .. entry_count) {
    if
    :: voters[voter].role == LEADER && entries[e].term == voters[voter].term ->
       entries[e].ack_set = 0;
       entries[e].admitted_ack_set = 0
    :: else
    fi
  }
  voters[voter].role = FOLLOWER;
  voters[voter].kind = ORDINARY;
  voters[voter].vote_set = 0;
  voters[voter].elector_set = 0
}

inline observe_term(new_term) {
  if
  :: new_term > SELF.term -> become_follower(self); SELF.term = new_term; SELF.voted_for = NOBODY
  :: else
  fi
}

inline append_entry(leader, voter) {
  entry_count++;
  printf("voter %d appends entry %d in term %d\n", leader, entry_count, voters[leader].term);
  entries[entry_count].term = voters[leader].term;
  entries[entry_count].path_set = entries[voters[leader].last_entry].path_set | BIT(entry_count);
  entries[entry_count].readmitted = voter;
  voters[leader].last_entry = entry_count
}

/* Elections. */

inline grant_vote(candidate) {
  printf("voter %d votes for %d in term %d\n", self, candidate, SELF.term);
  SELF.voted_for = candidate;
  voters[candidate].elector_set =
      voters[candidate].elector_set | (voters[candidate].kind != ORDINARY) << self;
  voters[candidate].vote_set = voters[candidate].vote_set |
      (SELF.standing >= MIN_STANDING(voters[candidate].kind) ||
       IS(COUNT_EMPTY_VOTES) && SELF.standing == EMPTY) << self
}

hidden byte next_term;

inline start_campaign(new_kind) {
  campaign_count++;
  next_term = (IS(IGNORE_SINK_GENERATION) -> SELF.term : MAX(SELF.term, sink_term));
  next_term = (new_kind >= UNANIMOUS && !IS(KEEP_GENERATION)
               -> (next_term / GENERATION_SIZE + 1) * GENERATION_SIZE : SELF.term + 1);
  observe_term(next_term);
  SELF.role = CANDIDATE;
  SELF.kind = new_kind;
  grant_vote(self)
}

inline become_leader() {
  printf("voter %d wins term %d, election kind %d\n", self, SELF.term, SELF.kind);
  CHECK(one_leader_per_term, !(led_term_set & BIT(SELF.term)));
  led_term_set = led_term_set | BIT(SELF.term);
  if
  :: SELF.term > entries[last_committed].term &&
     (SELF.kind == FORCED || SELF.kind == UNANIMOUS && majority_was_damaged) ->
     loss_term = MAX(loss_term, SELF.term);
     last_committed = 0
  :: else
  fi;
  CHECK(commit_is_final, IMPLIES(SELF.term > entries[last_committed].term,
                                 CONTAINS(SELF.last_entry, last_committed)));
  /* Assumption: the sink learns each generation before every disk that has it is lost. */
  sink_term = (SELF.kind >= UNANIMOUS && !IS(LIMIT_SINK_MISSES_TERM) -> MAX(sink_term, SELF.term)
                                                                      : sink_term);
  SELF.role = LEADER;
  SELF.vote_set = 0;
  append_entry(self, NOBODY)
}

/* Faults. */

inline restart_voter(voter, max_standing) {
  become_follower(voter);
  for (v : 0 .. VOTERS - 1) {
    voters[v].elector_set = voters[v].elector_set & (IS(ELECTOR_BY_NAME) -> ~0 : ~BIT(voter));
    voters[v].voted_for =
        (voters[v].voted_for == voter && !IS(VOTE_BY_NAME) -> ENDED : voters[v].voted_for)
  }
  for (e : 1 .. entry_count) {
    entries[e].readmitted =
        (entries[e].readmitted == voter && !IS(READMIT_BY_NAME) -> ENDED : entries[e].readmitted)
  }
  voters[voter].standing = MIN(voters[voter].standing, max_standing);
  printf("voter %d restarts with standing %d\n", voter, voters[voter].standing)
}

inline lose_records(remaining_entry, new_standing) {
  printf("the disk of voter %d reverts to entry %d\n", self, remaining_entry);
  fault_count++;
  restart_voter(self, new_standing);
  SELF.last_entry = remaining_entry;
  SELF.term = entries[remaining_entry].term;
  SELF.voted_for = NOBODY;
  damaged_set = damaged_set | BIT(self);
  rolled_back_set = rolled_back_set & ~BIT(self) | (new_standing == UNVERIFIED) << self;
  majority_was_damaged = majority_was_damaged || COUNT(damaged_set) >= MAJORITY
}

#define CAN_CRASH (CRASHES && fault_count < FAULTS)

/* Assumption: no disk is lost during the vote of a forced election. */
#define IS_FORCED(voter) \
  (voters[(voter) % VOTERS].kind == FORCED && voters[(voter) % VOTERS].role == CANDIDATE)
#define CAN_LOSE_RECORDS \
  (fault_count < FAULTS && (IS(LIMIT_LOSS_WHILE_FORCED) || \
   !(IS_FORCED(0) || IS_FORCED(1) || IS_FORCED(2) || IS_FORCED(3) || IS_FORCED(4))))

proctype voter_steps(byte self) {
  byte choice;
  do
  :: atomic {
       campaign_count < CAMPAIGNS ->
       CHOOSE(choice, MIN_KIND, MAX_KIND);
       d_step { start_campaign(choice); choice = 0 }
     }
  :: d_step {
       SELF.role == CANDIDATE && entry_count < ENTRIES &&
       COUNT(SELF.vote_set) >= (IS(COLD_VOTE_BY_MAJORITY) -> MAJORITY : QUORUM(SELF.kind)) ->
       become_leader()
     }
  /* A crash, and a reboot, which also loses the marker. */
  :: d_step { CAN_CRASH -> fault_count++; restart_voter(self, ADMITTED) }
  :: d_step { CAN_CRASH -> fault_count++; restart_voter(self, UNVERIFIED) }
  /* An erased disk, or a rollback that the marker detects. */
  :: d_step { CAN_LOSE_RECORDS -> lose_records(0, EMPTY) }
  /* A rollback during a reboot. Assumption: at most one such disk at a time. */
  :: atomic {
       CAN_LOSE_RECORDS && (!(rolled_back_set & ~BIT(self)) || IS(LIMIT_TWO_ROLLBACKS)) ->
       CHOOSE(choice, 0, SELF.last_entry);
       d_step {
         SELF.standing = ADMITTED; /* The old image may be marked complete. */
         lose_records(choice, (IS(NO_MARKER) -> ADMITTED : UNVERIFIED));
         choice = 0
       }
     }
  od
}

hidden byte rebooted;

active proctype power_failure() {
  do
  :: d_step {
       CAN_CRASH ->
       for (rebooted : 0 .. VOTERS - 1) { restart_voter(rebooted, UNVERIFIED) }
       fault_count++
     }
  od
}

#define PEER voters[peer]

proctype peer_steps(byte self; byte peer) {
  do
  :: d_step {
       PEER.role == CANDIDATE && PEER.term >= SELF.term && !(PEER.vote_set & BIT(self)) ->
       observe_term(PEER.term);
       if
       :: (SELF.voted_for == NOBODY || SELF.voted_for == peer) &&
          RANK(PEER.last_entry) >= RANK(SELF.last_entry) -> grant_vote(peer)
       :: else
       fi
     }
  :: d_step {
       SELF.role == LEADER && PEER.standing != ADMITTED && entry_count < ENTRIES ->
       append_entry(self, peer)
     }
  od
}

/* Replication. */

#define ENTRY entries[entry]
#define LEADS(voter) \
  (voters[(voter) % VOTERS].role == LEADER && voters[(voter) % VOTERS].term == ENTRY.term)
#define IS_COUNTED_BY(leader) \
  (SELF.standing == ADMITTED || IS(COUNT_RECOVERING_ACKS) || \
   SELF.standing >= MIN_STANDING(leader.kind) && leader.elector_set & BIT(self))

inline commit_entry() {
  printf("voter %d commits entry %d\n", self, entry);
  if
  :: ENTRY.term >= loss_term && !CONTAINS(last_committed, entry) ->
     CHECK(commit_is_final, CONTAINS(entry, last_committed));
     last_committed = entry
  :: else
  fi;
  for (e : 1 .. entry_count) {
    CHECK(commit_is_final, IMPLIES(entries[e].term > entries[last_committed].term,
                                   CONTAINS(e, last_committed)))
  }
  SELF.kind = (COUNT(ENTRY.admitted_ack_set) >= MAJORITY -> ORDINARY : SELF.kind);
  ENTRY.committed = true;
  ENTRY.ack_set = 0;
  ENTRY.admitted_ack_set = 0
}

proctype entry_steps(byte self; byte entry) {
  do
  :: d_step {
       entry <= entry_count && ENTRY.term >= SELF.term ->
       printf("voter %d stores entry %d\n", self, entry);
       observe_term(ENTRY.term);
       if
       :: SELF.role == CANDIDATE -> become_follower(self)
       :: else
       fi;
       SELF.last_entry = (CONTAINS(SELF.last_entry, entry) -> SELF.last_entry : entry);
       if
       :: !ENTRY.committed && (LEADS(0) || LEADS(1) || LEADS(2) || LEADS(3) || LEADS(4)) ->
          for (v : 0 .. VOTERS - 1) {
            ENTRY.ack_set = ENTRY.ack_set | (LEADS(v) && IS_COUNTED_BY(voters[v])) << self
          }
          ENTRY.admitted_ack_set = ENTRY.admitted_ack_set | (SELF.standing == ADMITTED) << self
       :: else
       fi
     }
  :: d_step {
       LEADS(self) && (COUNT(ENTRY.admitted_ack_set) >= MAJORITY || COUNT(ENTRY.ack_set) >=
                       (IS(COLD_COMMIT_BY_MAJORITY) -> MAJORITY : QUORUM(SELF.kind))) ->
       commit_entry()
     }
  :: d_step {
       ENTRY.readmitted == self && SELF.standing != ADMITTED && ENTRY.term >= SELF.term &&
       (ENTRY.committed || IS(ADMIT_BEFORE_COMMIT)) &&
       (CONTAINS(SELF.last_entry, entry) || IS(ADMIT_WITHOUT_LOG)) ->
       printf("voter %d is admitted by entry %d\n", self, entry);
       CHECK(unreachable, !(IS(REACH_READMITTED) && ENTRY.term >= GENERATION_SIZE &&
                            COUNT(damaged_set) >= MAJORITY));
       observe_term(ENTRY.term);
       SELF.standing = ADMITTED;
       damaged_set = damaged_set & ~BIT(self);
       rolled_back_set = rolled_back_set & ~BIT(self)
     }
  od
}

init {
  byte self, index;
  atomic {
    /* Voter 0 has won term 1 with the votes of a bare majority. */
    for (self : MAJORITY .. VOTERS - 1) { SELF.term = 0; SELF.voted_for = NOBODY }
    voters[0].role = LEADER;
    append_entry(0, NOBODY);
    for (self : 0 .. VOTERS - 1) {
      run voter_steps(self);
      for (index : 0 .. VOTERS - 1) { run peer_steps(self, index) }
      for (index : 1 .. ENTRIES) { run entry_steps(self, index) }
    }
  }
}
