#include "sim/scenario.h"
#include "sim/workload/triggers.h"

namespace cuelock::sim {
namespace {

using testing::Not;
using PartitionTest = Scenario;

enum class SinkSide : std::uint8_t { kMinority, kMajority, kBoth };

class MinorityTest : public Scenario, public testing::WithParamInterface<SinkSide> {};

TEST_P(MinorityTest, PlaysReleasedCuesAndAcknowledgesNoneFor60Seconds) {
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  EXPECT_THAT(send_request(make_scheduled_cue(1800)), is_on_time());
  NodeList minority{get_leader(), list_followers().front(), get_on_air_player(kSurface0),
                    get_on_air_player(kSurface1)};
  auto majority = exclude_nodes(exclude_nodes(nodes_, minority), {sink_});
  if (GetParam() == SinkSide::kMinority) minority.push_back(sink_);
  if (GetParam() == SinkSide::kMajority) majority.push_back(sink_);
  cut_links(minority, majority);

  const bool majority_has_sink = GetParam() != SinkSide::kMinority;
  for (std::size_t cue_index = 0; cue_index < 10; ++cue_index) {
    EXPECT_THAT(send_request(make_cue(), minority[cue_index % 2]), Not(is_acknowledged()));
    advance_time(6s);
    EXPECT_EQ(send_request(make_cue(), majority.front()).status,
              majority_has_sink ? ReplyStatus::kAcknowledged : ReplyStatus::kRefused);
  }
  advance_time(100ms);
  EXPECT_EQ(presented_record_.cue_sequence, majority_has_sink ? 12 : 2);
  EXPECT_EQ(get_on_air_player(kSurface0) == minority[2], GetParam() != SinkSide::kMajority);
  EXPECT_EQ(blank_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(SinkSides, MinorityTest,
                         testing::Values(SinkSide::kMinority, SinkSide::kMajority,
                                         SinkSide::kBoth));

TEST_F(PartitionTest, SinkRelaysEntriesToPlayersThatReachNoVoter) {
  start_cluster();
  cut_links(players_, voters_);
  for (int cue_index = 0; cue_index < 20; ++cue_index) {
    EXPECT_THAT(send_request(make_cue()), is_on_time());
    advance_time(103ms);
  }
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PartitionTest, VotersRelayForALeaderThatCannotReachTheSink) {
  start_cluster();
  const auto leader = get_leader();
  cut_links(exclude_nodes(voters_, {list_followers().back()}), {sink_});
  for (int cue_index = 0; cue_index < 20; ++cue_index) {
    EXPECT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(503ms);
  }
  EXPECT_EQ(get_leader(), leader);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PartitionTest, RejoiningFollowerDoesNotDisturbTheLeader) {
  start_cluster();
  const auto term = get_status(get_leader()).term;
  isolate_nodes({list_followers().front()}, 3s);
  advance_time(4s);
  EXPECT_EQ(get_status(get_leader()).term, term);
}

TEST_F(PartitionTest, FivePercentLossOnEveryLinkCausesNoBlankAndFewDeferrals) {
  start_cluster();
  cluster_->get_network().add_fault(nodes_, nodes_, {.loss_percent = 5});
  int deferred_count = 0;
  for (std::size_t cue_index = 0; cue_index < 500; ++cue_index) {
    const auto reply = send_request(make_cue(), voters_[cue_index % voters_.size()]);
    ASSERT_THAT(reply, is_acknowledged());
    if (reply.assigned_frame > reply.requested_frame) ++deferred_count;
    advance_time(100ms);
  }
  EXPECT_LE(deferred_count, 5);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PartitionTest, PlayersHoldTheClockRateForFiveMinutesWithoutReplies) {
  start_cluster(make_rig(1, 4));
  advance_time(1min);
  drop_messages(nodes_, players_, is_message<ClockReply>);
  advance_time(5min);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  advance_time(100ms);
  EXPECT_EQ(verdict_counts_[Verdict::kLate] + verdict_counts_[Verdict::kMismatch], 0);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PartitionTest, RequestsThroughOneVoterKeepTheirOrderDespiteLossAndAnElection) {
  start_cluster();
  const auto voter = list_followers().back();
  cluster_->get_network().add_fault({voter}, voters_, {.loss_percent = 30});
  std::vector<const Attempt*> attempts;
  for (int index = 0; index < 200; ++index) {
    if (index == 100) kill_nodes({get_leader()});
    attempts.push_back(&cluster_->submit_request(voter, make_cue()));
    advance_time(1ms);
  }
  LogIndex previous_index;
  for (const auto* attempt : attempts) {
    const auto reply = wait_for_reply(*attempt);
    ASSERT_THAT(reply, is_acknowledged());
    ASSERT_GT(reply.log_index, std::exchange(previous_index, reply.log_index));
  }
}

TEST_F(PartitionTest, RequestThatWaitedForALostPredecessorExpires) {
  start_cluster();
  const auto voter = list_followers().back();
  const LinkFault loss{.loss_percent = 100, .filter = is_message<ForwardedRequests>};
  cluster_->get_network().add_fault({voter}, voters_, loss, 1ms);
  cluster_->submit_request(voter, make_cue());
  advance_time(1ms);
  const auto& disable =
      cluster_->submit_request(voter, make_request(ServiceChange{kSurface0, false}));
  advance_time(1ms);
  cluster_->get_network().add_fault({voter}, voters_, loss, 3s);
  EXPECT_EQ(wait_for_reply(disable).status, ReplyStatus::kUnconfirmed);
  advance_time(3s);
  EXPECT_THAT(send_request(make_cue(), voter), is_on_time());
  EXPECT_TRUE(get_status(get_leader()).out_of_service.empty());
}

}  // namespace
}  // namespace cuelock::sim
