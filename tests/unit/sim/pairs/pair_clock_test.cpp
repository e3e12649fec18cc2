#include "clock/clock_follower.h"
#include "sim/pairs/sink_tick_scenario.h"

namespace cuelock::sim {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PairClockTest : public SinkTickScenario {
 protected:
  [[nodiscard]] NodeList list_served_players(NodeId sink) const {
    return list_pair_players(cluster_->get_rig(), sink);
  }
  [[nodiscard]] Duration get_show_duration(ShowFrame first, ShowFrame last) const {
    return (last - first) * cluster_->get_rig().frame_rate.get_period();
  }
  void expect_first_era() {
    expect_muted(sinks_, false);
    EXPECT_THAT(list_event_nodes("clock_era_started"), IsEmpty());
  }
};

INSTANTIATE_TEST_SUITE_P(SinkCount, PairClockTest, testing::Values(2, 4));

TEST_P(PairClockTest, FirstStartIsNotMuted) {
  expect_first_era();
}

TEST_P(PairClockTest, SinksCloseEachTickTogether) {
  advance_time(20s);
  kill_nodes(voters_);
  advance_time(2min);
  EXPECT_LT(recorder_->max_offset, kTargetClockError);
  EXPECT_THAT(list_event_nodes("clock_stepped"), IsEmpty());
}

TEST_P(PairClockTest, SinkFollowsTheSourceThroughItsPlayers) {
  kill_nodes(voters_);
  cut_links({partner_}, sinks_);
  advance_time(2min);
  EXPECT_LT(recorder_->max_offset, kTargetClockError);
  EXPECT_EQ(blank_count_, 0);
}

TEST_P(PairClockTest, RestartedPlayersLockLongAfterTheLossOfTheSourceAndTheVoters) {
  kill_nodes(voters_);
  advance_time(200ms);
  kill_nodes({arbiter_});
  // The rates are still uncertain, so an unlimited error bound would exceed half a tick.
  advance_time(3min);
  for (const auto player : players_) {
    kill_nodes({player});
    start_nodes({player});
    advance_time(2s);
  }
  EXPECT_EQ(blank_count_, 0);
  EXPECT_LT(recorder_->max_offset, Rig::kReleaseGuard);
}

TEST_P(PairClockTest, EachLossOfTheSourceContinuesTheEraWithoutAStep) {
  for (int count = 0; count < 10; ++count) {
    const auto source = get_arbiter();
    kill_nodes({source});
    wait_until_excluded(source);
    advance_time(500ms);
    start_nodes({source});
    wait_until_presenting({source});
    advance_time(500ms);
  }
  EXPECT_THAT(list_event_nodes("clock_source_started"), SizeIs(10));
  EXPECT_THAT(list_event_nodes("clock_stepped"), IsEmpty());
  EXPECT_LT(recorder_->max_offset, kTargetClockError);
  EXPECT_EQ(blank_count_, 0);
  expect_first_era();
}

TEST_P(PairClockTest, NoNodeFollowsAnExcludedSourceThatDrifts) {
  cut_links({arbiter_}, cluster_->get_rig().list_voters_and_sinks());
  wait_until_excluded(arbiter_);
  advance_time(200ms);
  kill_nodes(voters_);
  advance_until([&] { return recorder_->max_offset > 4ms; }, 10min);
  EXPECT_THAT(list_event_nodes("clock_stepped"), IsEmpty());
  EXPECT_EQ(blank_count_, 0);

  cluster_->get_network().clear_faults();
  advance_time(1s);
  start_nodes(voters_);
  advance_time(2s);
  EXPECT_THAT(list_event_nodes("clock_stepped"), testing::Each(arbiter_));
  recorder_->max_offset = {};
  wait_until_presenting(sinks_);
  EXPECT_LT(recorder_->max_offset, kTargetClockError);
}

TEST_P(PairClockTest, SinksWithMarkersResumeTheEraWithoutVoters) {
  kill_nodes(voters_);
  for (const auto& sinks : {NodeList{arbiter_}, NodeList{partner_}, sinks_}) {
    kill_nodes(sinks);
    advance_time(300ms);
    start_nodes(sinks);
    const auto start = cluster_->get_time();
    expect_first_era();
    EXPECT_LT(cluster_->get_time() - start, 300ms);
    advance_time(5s);
  }
  EXPECT_LT(recorder_->max_offset, kTargetClockError);
}

TEST_P(PairClockTest, SinksWithoutMarkersTakeTheTimeFromThePlayers) {
  cut_power(cluster_->get_rig().list_voters_and_sinks());
  advance_time(300ms);
  start_nodes(nodes_);
  expect_first_era();
}

TEST_P(PairClockTest, ReplacedSourceLeavesTheEraToItsPartner) {
  cluster_->propose_replacement(arbiter_);
  advance_until([&] { return cluster_->get_host(arbiter_).get_generation() == 1; }, 1s);
  advance_time(kRecoveryTimeout);
  expect_first_era();
  EXPECT_THAT(list_event_nodes("clock_stepped"), IsEmpty());
}

TEST_P(PairClockTest, PowerLossOfTheRigStartsOneMutedEra) {
  const auto tick = get_ticks(arbiter_).last_tick;
  cut_power(nodes_);
  advance_time(200ms);
  start_nodes(nodes_);
  expect_muted(sinks_, true);
  EXPECT_THAT(list_event_nodes("clock_era_started"), SizeIs(1));
  EXPECT_LT(get_show_duration(tick, get_ticks(arbiter_).last_tick), 5s);
  EXPECT_THAT(send_command(partner_, SinkVerb::kRestore), is_acknowledged());
  expect_muted(sinks_, false);
}

TEST_P(PairClockTest, NewEraStartsAfterTheLatestMarker) {
  kill_nodes(voters_);
  kill_nodes({arbiter_});
  advance_time(10s);
  kill_nodes(nodes_);
  const auto tick = get_ticks(partner_).last_tick;
  advance_time(1min);
  start_nodes(nodes_);
  expect_muted(sinks_, true);
  EXPECT_GT(get_ticks(arbiter_).last_tick, tick);
  EXPECT_LT(get_show_duration(tick, get_ticks(arbiter_).last_tick), 3s);
}

TEST_P(PairClockTest, NewEraStartsAfterTheTicksOfASinkThatLostItsMarker) {
  kill_nodes(voters_);
  kill_nodes({arbiter_});
  advance_time(10s);
  kill_nodes(nodes_);
  cut_power({partner_});
  const auto tick = get_ticks(partner_).last_tick;
  start_nodes(exclude_nodes(nodes_, {partner_}));
  wait_until_presenting({arbiter_});
  EXPECT_GT(get_ticks(arbiter_).last_tick, tick);
}

// Counter-example 10 of journal/sink-pairs-model.md.
TEST_P(PairClockTest, ArbiterThatRestartsInAPartitionStartsNoEra) {
  kill_nodes(voters_);
  auto side = players_;
  side.push_back(arbiter_);
  kill_nodes(side);
  isolate_nodes(side, 3s);
  start_nodes(side);
  const auto tick_count = get_ticks(arbiter_).get_count();
  advance_time(3s);
  EXPECT_EQ(get_ticks(arbiter_).get_count(), tick_count);
  kill_nodes(players_);
  expect_first_era();
}

// Counter-example 12.
TEST_P(PairClockTest, SinkIgnoresTheTimeOfAPlayerThatMissedAnEra) {
  const auto survivor = list_served_players(partner_).front();
  const auto others = exclude_nodes(nodes_, {survivor, partner_});
  cut_links({survivor}, others);
  cut_links({survivor}, {partner_}, 3s);
  kill_nodes(exclude_nodes(nodes_, {survivor}));
  advance_time(1s);
  start_nodes(nodes_);
  expect_muted(sinks_, true);
  cut_power({partner_});
  get_disk(partner_).replace_content({});
  advance_time(2s);

  drop_messages(
      others, {partner_},
      [](const Message& message) { return std::holds_alternative<ClockReply>(message); }, 2s);
  const auto tick_count = get_ticks(partner_).get_count();
  start_nodes({partner_});
  advance_time(2s);
  EXPECT_EQ(get_ticks(partner_).get_count(), tick_count);
  EXPECT_EQ(cluster_->get_sink_round().find_member(partner_), nullptr);
  expect_muted(sinks_, true);
}

using TwoPairClockTest = PairClockTest;

INSTANTIATE_TEST_SUITE_P(SinkCount, TwoPairClockTest, testing::Values(4));

// Counter-example 11.
TEST_P(TwoPairClockTest, NoEraStartsWhileAnotherPairMayPresentTheOldOne) {
  const auto remote_sinks = exclude_nodes(sinks_, {arbiter_, partner_});
  auto side = list_served_players(remote_sinks.front());
  std::ranges::copy(remote_sinks, std::back_inserter(side));
  const auto era = cluster_->get_sink_round().era;
  kill_nodes(exclude_nodes(nodes_, side));
  isolate_nodes(side, 3s);
  start_nodes(nodes_);
  advance_time(3s);
  EXPECT_GT(cluster_->get_sink_round().era, era);
  expect_first_era();
}

}  // namespace
}  // namespace cuelock::sim
