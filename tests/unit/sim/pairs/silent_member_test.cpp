// Members that the voters cannot hear, but that may still be presenting.

#include <gtest/gtest-spi.h>

#include "sim/pairs/pair_scenario.h"
#include "sim/pairs/sink_tick_scenario.h"

namespace cuelock::sim {
namespace {

/// `sole_` is the only member of its pair, and `excluded_` is running but not yet admitted.
class SoleMemberTest : public SinkTickScenario {
 protected:
  void exclude_partner_of(NodeId sink) {
    sole_ = sink;
    excluded_ = cluster_->get_rig().get_partner_sink(sink);
    isolate_nodes({excluded_}, 400ms);
    exclusion_end_ = cluster_->get_time() + 400ms;
    wait_until_excluded(excluded_);
    advance_time(50ms);
  }
  /// The voters lose `sole_` as its partner returns.
  void cut_off_sole_member(const NodeList& nodes) {
    advance_time(exclusion_end_ - cluster_->get_time());
    cut_links({sole_}, nodes, 1s);
    wait_until_excluded(sole_);
    wait_until_presenting({excluded_});
  }

  NodeId sole_;
  NodeId excluded_;
  GlobalTime exclusion_end_;
};

INSTANTIATE_TEST_SUITE_P(SinkCount, SoleMemberTest, testing::Values(4, 6));

TEST_P(SoleMemberTest, ReplacementOfAPresentingMemberBlanksNoTick) {
  for (const auto sink : sinks_) {
    exclude_partner_of(sink);
    cut_off_sole_member(voters_);
    EXPECT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(2s);
    EXPECT_EQ(std::exchange(blank_count_, 0), 0) << sink.value;
  }
}

TEST_P(SoleMemberTest, ReplacementKeepsAMuteAndADrain) {
  const auto& rig = cluster_->get_rig();
  for (const auto sink : sinks_) {
    exclude_partner_of(sink);
    const auto surface = rig.get_pair_surfaces(rig.get_pair(sink)).to_vector().front();
    const auto player = get_status(sink).surfaces.at(surface.value).on_air.value();
    EXPECT_THAT(send_command(sink, SinkVerb::kDrain, player), is_acknowledged());
    EXPECT_THAT(send_command(sink, SinkVerb::kMute), is_acknowledged());
    advance_time(exclusion_end_ - cluster_->get_time());
    const auto unmuted_count = get_ticks(excluded_).unmuted_count;
    cut_off_sole_member(rig.list_voters_and_sinks());
    advance_time(100ms);
    EXPECT_EQ(get_ticks(excluded_).unmuted_count, unmuted_count);
    EXPECT_EQ(get_status(excluded_).surfaces.at(surface.value).on_air, rig.get_partner(player));
    advance_time(2s);
    EXPECT_THAT(send_command(sink, SinkVerb::kUndrain, player), is_acknowledged());
    EXPECT_THAT(send_command(sink, SinkVerb::kRestore), is_acknowledged());
  }
}

using SilentMemberTest = PairScenario;

TEST_F(SilentMemberTest, OneWayCutFromBothRolesBlanksNoTick) {
  start_pair(PairNetwork::kSlow, 6);
  for (const auto phase : list_phases()) {
    const NodeList roles{get_arbiter(), get_witness()};
    run_load_until_phase(phase, 300ms);
    cluster_->get_network().add_fault(roles, exclude_nodes(sinks_, roles), kLinkDown, 300ms);
    const auto load = finish_load();
    EXPECT_EQ(load.unacknowledged_count, 0);
    EXPECT_LE(load.max_latency / 1ms, kMaxPairCueLatency / 1ms);
    EXPECT_EQ(displays_->take_figures().blank_count, 0);
    advance_time(1s);
    wait_until_settled();
  }
}

/// The voters and some sinks lose power during cues, and restart cut off from the running sinks.
class PartitionedColdStartTest : public SinkTickScenario {
 protected:
  static constexpr Duration kPartitionDuration = 7s;

  void SetUp() override {
    SinkTickScenario::SetUp();
    for (int count = 0; count < 60; ++count) {
      attempts_.push_back(&cluster_->submit_request(get_leader(), make_cue()));
      advance_time(1ms);
    }
  }
  void cut_power_except(const NodeList& running_nodes) {
    restarted_nodes_ = exclude_nodes(nodes_, running_nodes);
    cut_links(restarted_nodes_, running_nodes, kPartitionDuration);
    cut_power(restarted_nodes_);
    advance_time(100ms);
    std::erase_if(attempts_, [](const Attempt* attempt) { return !attempt->reply; });
    ASSERT_GT(attempts_.size(), 20U);
  }
  void expect_same_replies_after_partition() {
    advance_time(kPartitionDuration);
    wait_until_presenting(sinks_);
    for (const auto* attempt : attempts_) EXPECT_EQ(send_request(attempt->request), attempt->reply);
  }
  /// The arbiter and the player on air of its surface.
  [[nodiscard]] NodeList list_arbiter_and_player() const {
    const auto& rig = cluster_->get_rig();
    const auto surface = rig.get_pair_surfaces(rig.get_pair(arbiter_)).to_vector().front();
    return {arbiter_, get_on_air_player(surface)};
  }

  void erase_voters() {
    for (const auto voter : voters_) get_disk(voter).replace_content({});
    simulation_->get_consensus_checker().forget_commits();
  }

  NodeList restarted_nodes_;
  std::vector<const Attempt*> attempts_;
};

INSTANTIATE_TEST_SUITE_P(SinkCount, PartitionedColdStartTest, testing::Values(2, 4));

TEST_P(PartitionedColdStartTest, SinksWithoutPlayersDoNotFenceAPresentingMember) {
  auto running_nodes = players_;
  running_nodes.push_back(arbiter_);
  cut_power_except(running_nodes);
  start_nodes(restarted_nodes_);
  advance_time(kPartitionDuration - 1s);
  EXPECT_NE(cluster_->get_sink_round().find_member(arbiter_), nullptr);
  expect_same_replies_after_partition();
  EXPECT_FALSE(muted_);
}

// The returning sink is still suspect when its first report arrives.
TEST_P(PartitionedColdStartTest, ReturningMemberWithTheTimeStartsNoEra) {
  for (Duration duration = 500ms; duration < 540ms; duration += 3700us) {
    auto running_nodes = players_;
    running_nodes.push_back(get_arbiter());
    const auto restarted_nodes = exclude_nodes(nodes_, running_nodes);
    cut_links(restarted_nodes, running_nodes, duration);
    cut_power(restarted_nodes);
    advance_time(100ms);
    start_nodes(restarted_nodes);
    advance_time(duration + 300ms);
    wait_until_presenting(sinks_);
    ASSERT_FALSE(muted_) << duration / 1us;
  }
}

TEST_P(PartitionedColdStartTest, NewEraReplacesAStalledMemberAndLosesNoCue) {
  cut_power_except({arbiter_});
  cluster_->get_host(arbiter_).pause_process(kPartitionDuration);
  start_nodes(restarted_nodes_);
  advance_time(kPartitionDuration - 1s);
  EXPECT_EQ(cluster_->get_sink_round().find_member(arbiter_), nullptr);
  EXPECT_TRUE(muted_);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  expect_same_replies_after_partition();
}

TEST_P(PartitionedColdStartTest, ErasedVotersWaitForTheSilentMember) {
  // Only a later release stores the results of the cues on the sinks.
  advance_time(100ms);
  ASSERT_THAT(send_request(make_request(ServiceChange{kSurface0, true})), is_acknowledged());
  advance_time(200ms);
  cut_power_except(list_arbiter_and_player());
  erase_voters();
  start_nodes(restarted_nodes_);
  advance_time(kPartitionDuration - 1s);
  EXPECT_EQ(cluster_->find_leader(), std::nullopt);
  expect_same_replies_after_partition();
}

using KnownBugLostProposalTest = PartitionedColdStartTest;

INSTANTIATE_TEST_SUITE_P(SinkCount, KnownBugLostProposalTest, testing::Values(2));

TEST_P(KnownBugLostProposalTest, RoundOpensWithoutTheProposalOfTheArbiter) {
  cut_power_except(list_arbiter_and_player());
  erase_voters();
  start_nodes(restarted_nodes_);
  advance_time(kPartitionDuration + 500ms);
  blank_count_ = 0;
  advance_time(100ms);
  constexpr auto kJournalPath = "journal/bugs/proposal-lost-with-every-voter-disk.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(blank_count_, 0) << kJournalPath, kJournalPath);
  cut_power({arbiter_});
  start_nodes({arbiter_});
}

}  // namespace
}  // namespace cuelock::sim
