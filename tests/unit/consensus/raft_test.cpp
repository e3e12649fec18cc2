#include "consensus/raft.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

/// Voter 0 of three. The test plays the other two.
struct RaftTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, NodeId(0), Incarnation(100)};
  ManualDisk disk;
  std::unique_ptr<VoterStore> store;
  std::unique_ptr<Raft> raft;

  RaftTest() {
    disk.segments = MemorySegments(make_initial_log_file());
    const auto tail = load_log(disk.segments).value().tail;
    disk.marker = Marker{tail.packed_address, tail.hash};
    restart_voter();
  }
  void restart_voter() {
    ++context.incarnation;
    disk.pending_write.reset();
    store = std::make_unique<VoterStore>(context, disk);
    raft = std::make_unique<Raft>(context, *store);
  }
  void run_step() const {
    raft->poll(true, {});
    raft->flush({});
  }
  void complete_write() {
    disk.complete_write();
    run_step();
  }
  void deliver_message(int sender, const Message& message, int incarnation = 0) {
    raft->receive_message({NodeId(sender), Incarnation(sender + incarnation), context.now},
                          message);
    run_step();
  }
  void deliver_entries(const std::vector<int>& terms) {
    deliver_message(1, AppendRequest{Term(terms.back()),
                                     make_log(terms).copy_slice({}, LogIndex(terms.size()))});
  }
  void acknowledge_entries(int sender, int index,
                           RecoveryState recovery_state = RecoveryState::kAdmitted) {
    deliver_message(
        sender,
        AppendReply{store->get_term(), LogIndex(index), LogIndex(index), {}, recovery_state});
  }
  /// Returns the time until this voter sends a vote request.
  Duration wait_for_campaign() {
    const auto start = context.now;
    context.outbox.clear();
    while (take_messages<VoteRequest>(context).empty() && context.now < start + 1s) {
      context.now += 100us;
      run_step();
    }
    return context.now - start;
  }
  void advance_time(Duration duration) {
    for (const auto end = context.now + duration; context.now < end; run_step()) context.now += 1ms;
  }
  /// Voter 2 leads, so this voter has the first rank.
  void deliver_heartbeats(int count, Duration interval = kHeartbeatInterval) {
    for (int index = 0; index < count; ++index) {
      advance_time(interval);
      deliver_message(2, AppendRequest{.term = Term(1), .reply_timeout = 3ms});
    }
  }
  /// Voter 1 answers each heartbeat after 1 ms.
  void answer_heartbeats(int count) {
    for (int index = 0; index < count; ++index) {
      advance_time(kHeartbeatInterval);
      deliver_message(1, AppendReply{.term = store->get_term(),
                                     .received_index = store->get_log().get_last_index(),
                                     .recovery_state = RecoveryState::kAdmitted,
                                     .request_sent_at = context.now - 1ms});
    }
    context.outbox.clear();
  }
  void win_election() {
    ASSERT_LT(wait_for_campaign(), 1s);
    for (const bool pre_vote : {true, false}) {
      deliver_message(1, VoteReply{store->get_term(), context.incarnation, pre_vote, true,
                                   RecoveryState::kAdmitted});
    }
    ASSERT_FALSE(raft->is_leader()) << "the candidate's own vote is not durable";
    complete_write();
    ASSERT_TRUE(raft->is_leader());
  }
};

TEST_F(RaftTest, DoesNotCommitAnEarlierTermByCountingCopies) {
  deliver_entries({1, 1});
  complete_write();
  win_election();
  complete_write();
  acknowledge_entries(1, 2);
  EXPECT_EQ(raft->get_commit_index(), LogIndex(0));
  acknowledge_entries(1, 3);
  EXPECT_EQ(raft->get_commit_index(), LogIndex(3));
}

TEST_F(RaftTest, CommitsAPrefixWhileLaterEntriesAreInFlight) {
  win_election();
  store->append_operation(TakeoverList{});
  acknowledge_entries(1, 1);
  EXPECT_EQ(raft->get_commit_index(), LogIndex(0)) << "the leader's copy is not durable";
  complete_write();
  complete_write();
  EXPECT_EQ(raft->get_commit_index(), LogIndex(1));
}

TEST_F(RaftTest, RecoveringVoterDoesNotCount) {
  win_election();
  complete_write();
  acknowledge_entries(2, 1, RecoveryState::kUnverified);
  EXPECT_EQ(raft->get_commit_index(), LogIndex(0));
}

TEST_F(RaftTest, ReportsEntriesAsDurableOnlyAfterTheSync) {
  deliver_entries({1, 1});
  EXPECT_EQ(take_messages<AppendReply>(context).at(0).durable_index, LogIndex(0));
  complete_write();
  EXPECT_EQ(take_messages<AppendReply>(context).at(0).durable_index, LogIndex(2));
}

TEST_F(RaftTest, DoesNotAnswerAnAppendAfterTheTermChanged) {
  deliver_entries({1, 1});
  deliver_message(2, VoteRequest{Term(2), make_position(1, 2)});
  context.outbox.clear();
  complete_write();
  EXPECT_TRUE(take_messages<AppendReply>(context).empty());
}

TEST_F(RaftTest, VoteIsDurableAndBelongsToOneIncarnation) {
  deliver_message(1, VoteRequest{Term(5)});
  EXPECT_TRUE(take_messages<VoteReply>(context).empty());
  complete_write();
  EXPECT_TRUE(take_messages<VoteReply>(context).at(0).granted);
  restart_voter();
  EXPECT_EQ(store->get_recovery_state(), RecoveryState::kAdmitted);
  deliver_message(1, VoteRequest{Term(5)}, 10);
  EXPECT_FALSE(take_messages<VoteReply>(context).at(0).granted);
}

TEST_F(RaftTest, MarkerRevealsARolledBackDisk) {
  const auto backup = disk.segments;
  deliver_entries({1});
  complete_write();
  disk.segments = backup;
  restart_voter();
  EXPECT_EQ(store->get_recovery_state(), RecoveryState::kEmpty);
}

TEST_F(RaftTest, UnmarkedEntriesAreDurableOnlyAfterAnotherSync) {
  deliver_entries({1});
  complete_write();
  disk.write_marker(std::nullopt);
  restart_voter();
  context.outbox.clear();
  deliver_entries({1});
  EXPECT_EQ(take_messages<AppendReply>(context).at(0).durable_index, LogIndex(0));
  complete_write();
  EXPECT_EQ(take_messages<AppendReply>(context).at(0).durable_index, LogIndex(1));
}

TEST_F(RaftTest, LeaderWithoutRepliesStepsDown) {
  win_election();
  context.now += 1s;
  run_step();
  EXPECT_FALSE(raft->is_leader());
}

TEST_F(RaftTest, ElectionTimeoutFollowsTheHeartbeatGaps) {
  deliver_heartbeats(1000);
  EXPECT_EQ(raft->get_election_timeout(), 15ms);
  deliver_heartbeats(1, 8ms);
  EXPECT_EQ(raft->get_election_timeout(), 17ms);
  deliver_heartbeats(1, 14ms);
  EXPECT_EQ(raft->get_election_timeout(), 20ms);
  deliver_heartbeats(200);
  EXPECT_GT(raft->get_election_timeout(), 18ms);
  deliver_heartbeats(2000);
  EXPECT_EQ(wait_for_campaign(), 15ms);
}

TEST_F(RaftTest, OwnStallIsNotTheLeadersSilence) {
  deliver_heartbeats(1000);
  context.now += 40ms;
  EXPECT_GE(wait_for_campaign(), kHeartbeatInterval);
}

TEST_F(RaftTest, PreVoteReportsTheLeadersExit) {
  deliver_heartbeats(1);
  raft->observe_unreachable(NodeId(2));
  advance_time(6ms);
  EXPECT_TRUE(take_messages<VoteRequest>(context).at(0).leader_exited);
}

TEST_F(RaftTest, YieldsToAnotherCandidateOnlyOnce) {
  deliver_heartbeats(1000);
  advance_time(14ms);
  const VoteRequest pre_vote{.term = Term(1), .pre_vote = true};
  deliver_message(1, pre_vote);
  advance_time(5ms);
  EXPECT_TRUE(take_messages<VoteRequest>(context).empty());
  deliver_message(1, pre_vote);
  EXPECT_EQ(wait_for_campaign(), 1ms);
}

TEST_F(RaftTest, CountsAnElectionAgainstALeaderThatWasOnlyLate) {
  deliver_heartbeats(1000);
  complete_write();
  win_election();
  acknowledge_entries(1, 1);
  EXPECT_EQ(raft->get_needless_election_count(), 0);
  acknowledge_entries(2, 1);
  EXPECT_EQ(raft->get_needless_election_count(), 1);
  EXPECT_EQ(raft->get_election_timeout(), 20ms);
}

TEST_F(RaftTest, DoesNotCountAnElectionAgainstAFailedLeader) {
  deliver_heartbeats(1000);
  complete_write();
  win_election();
  advance_time(kMaxNoiseGap);
  acknowledge_entries(2, 1);
  EXPECT_EQ(raft->get_needless_election_count(), 0);
}

TEST_F(RaftTest, LeaderSendsHeartbeatsOnlyWhileAMajorityAnswers) {
  win_election();
  answer_heartbeats(10);
  advance_time(50ms);
  EXPECT_EQ(take_messages<AppendRequest>(context).size(), 2) << "one for each follower";
  deliver_message(1, VoteRequest{.term = store->get_term(), .pre_vote = true});
  EXPECT_EQ(take_messages<AppendRequest>(context).size(), 2);
}

TEST_F(RaftTest, LeadersOwnLongStepIsNotTheMajoritysSilence) {
  win_election();
  answer_heartbeats(10);
  store->append_operation(TermStart{});
  run_step();
  // The requests of a step leave at its end, so the next step cannot have their replies.
  context.outbox.clear();
  context.now += 10ms;
  run_step();
  EXPECT_EQ(take_messages<AppendRequest>(context).size(), 2) << "one for each follower";
}

TEST_F(RaftTest, LeaderDoesNotResendEntriesThatAreInFlight) {
  win_election();
  const auto reject_request = [&](LocalTime sent_at) {
    context.outbox.clear();
    context.now += 2ms;
    deliver_message(1, AppendReply{.term = store->get_term(),
                                   .resend_after = LogIndex(),
                                   .recovery_state = RecoveryState::kAdmitted,
                                   .request_sent_at = sent_at});
    return take_messages<AppendRequest>(context).size();
  };
  const auto first_send_time = context.now;
  EXPECT_EQ(reject_request(first_send_time), 1);
  EXPECT_EQ(reject_request(first_send_time), 0);
}

TEST(Quorum, RecoveryRulesNeedLargerQuorums) {
  using enum RecoveryState;
  EXPECT_FALSE(
      has_quorum(QuorumRule::kOrdinary, {kAdmitted, kAdmitted, kUnverified, kUnverified}, 5));
  EXPECT_TRUE(has_quorum(QuorumRule::kCold, {kAdmitted, kAdmitted, kUnverified, kUnverified}, 5));
  EXPECT_FALSE(has_quorum(QuorumRule::kCold, {kAdmitted, kAdmitted, kUnverified, kEmpty}, 5));
  EXPECT_FALSE(has_quorum(QuorumRule::kUnanimous, {kAdmitted, kEmpty}, 3));
  EXPECT_TRUE(has_quorum(QuorumRule::kForced, {kAdmitted, kEmpty}, 3));
  EXPECT_EQ(get_next_term(QuorumRule::kCold, Term(7)), Term(8));
  EXPECT_EQ(get_next_term(QuorumRule::kForced, Term(7)), Term(std::int64_t{1} << 32));
}

TEST_F(RaftTest, ForcedRecoveryStartsAGenerationAlthoughEveryVoterAnswers) {
  for (const bool is_forced : {false, true}) {
    disk.marker.reset();
    restart_voter();
    Candidate candidate(context, *store);
    for (const int voter : {1, 2}) {
      candidate.receive_reply(
          {NodeId(voter), Incarnation(voter)},
          {Term(1), context.incarnation, true, true, RecoveryState::kUnverified});
    }
    ASSERT_FALSE(candidate.poll({Term(1), is_forced}));
    EXPECT_EQ(candidate.get_vote_tracker().rule, QuorumRule::kCold);
    EXPECT_EQ(store->get_term() >= get_next_term(QuorumRule::kForced, Term(1)), is_forced);
  }
}

}  // namespace
}  // namespace cuelock::fixtures
