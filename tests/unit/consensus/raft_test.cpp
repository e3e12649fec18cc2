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
  void win_election() {
    context.now += 1s;
    run_step();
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
