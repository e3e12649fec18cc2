// Starts of a rig in which a sink or a pair is absent or erased, and the loss of a whole pair.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

struct MissingSinks {
  std::size_t sink_count;
  /// The indexes of the sinks. The first round has sink 0 as its arbiter.
  std::vector<std::size_t> indexes;
};

std::string name_missing_sinks(const testing::TestParamInfo<MissingSinks>& info) {
  return fmt::format("{}_of_{}", fmt::join(info.param.indexes, "_"), info.param.sink_count);
}

/// Each pair has one surface.
class MissingSinkScenario : public Scenario, public testing::WithParamInterface<MissingSinks> {
 protected:
  void SetUp() override {
    const auto rig = make_rig(3, 1, GetParam().sink_count);
    for (const auto index : GetParam().indexes) missing_sinks_.push_back(rig.get_sink(index));
    for (const auto surface : rig.get_all_surfaces().to_vector()) {
      const bool is_lost = exclude_nodes(rig.list_sinks(surface), missing_sinks_).empty();
      (is_lost ? lost_surfaces_ : served_surfaces_).insert(surface);
    }
    create_cluster(rig);
  }

  void start_whole_rig() {
    start_nodes(nodes_);
    advance_time(kRecoveryTimeout);
  }

  void expect_pictures_on(const SurfaceSet& surfaces) {
    const auto first_tick = last_tick_;
    blank_count_ = 0;
    advance_time(200ms);
    const auto blank_surfaces = cluster_->get_rig().get_all_surfaces() - surfaces;
    EXPECT_GE(last_tick_ - first_tick, 10);
    EXPECT_EQ(blank_count_, (last_tick_ - first_tick) * std::ssize(blank_surfaces.to_vector()));
  }

  void take_lost_surfaces_out_of_service() {
    for (const auto surface : lost_surfaces_.to_vector())
      EXPECT_THAT(send_request(make_request(ServiceChange{surface, false})), is_acknowledged());
    advance_time(100ms);
  }

  void expect_show_on_served_surfaces() {
    expect_pictures_on(served_surfaces_);
    EXPECT_THAT(send_request(make_cue(served_surfaces_)), is_on_time());
    if (!lost_surfaces_.empty()) {
      EXPECT_THAT(send_request(make_cue()), is_refused(RefusalReason::kSurfaceDark));
    }
    take_lost_surfaces_out_of_service();
    EXPECT_THAT(send_request(make_cue()), is_on_time());
    EXPECT_TRUE(get_status(get_leader()).ready);
  }

  /// The power fails while further cues are unsynced. Returns the acknowledged attempts.
  std::vector<const Attempt*> cut_power_during_cues() {
    std::vector<const Attempt*> attempts;
    for (int count = 0; count < 100; ++count) {
      attempts.push_back(&cluster_->submit_request(get_leader(), make_cue()));
      advance_time(1ms);
    }
    cut_power(nodes_);
    advance_time(100ms);
    std::erase_if(attempts, [](const Attempt* attempt) { return !attempt->reply; });
    EXPECT_GT(attempts.size(), 50U);
    return attempts;
  }

  void expect_same_replies(const std::vector<const Attempt*>& attempts) {
    for (const auto* attempt : attempts) EXPECT_EQ(send_request(attempt->request), attempt->reply);
  }

  NodeList missing_sinks_;
  SurfaceSet lost_surfaces_;
  SurfaceSet served_surfaces_;
};

using PairColdStartTest = MissingSinkScenario;

TEST_P(PairColdStartTest, FirstStartDoesNotWaitForAbsentSinks) {
  start_nodes(exclude_nodes(nodes_, missing_sinks_));
  advance_time(kRecoveryTimeout);
  expect_show_on_served_surfaces();
  EXPECT_FALSE(muted_);
}

TEST_P(PairColdStartTest, PowerLossThatErasesSinksLosesNoCue) {
  start_whole_rig();
  const auto attempts = cut_power_during_cues();
  for (const auto sink : missing_sinks_) get_disk(sink).replace_content({});
  start_whole_rig();
  expect_pictures_on(cluster_->get_rig().get_all_surfaces());
  EXPECT_TRUE(muted_);
  expect_same_replies(attempts);
}

TEST_P(PairColdStartTest, PowerLossWithoutTheReturnOfSinksLosesNoCue) {
  start_whole_rig();
  const auto attempts = cut_power_during_cues();
  start_nodes(exclude_nodes(nodes_, missing_sinks_));
  advance_time(kRecoveryTimeout);
  // The voters wait for a member that may only be slower to start.
  EXPECT_FALSE(get_status(get_leader()).presenting);
  advance_time(3s + kRecoveryTimeout);
  expect_show_on_served_surfaces();
  EXPECT_TRUE(muted_);
  expect_same_replies(attempts);
}

INSTANTIATE_TEST_SUITE_P(Pair, PairColdStartTest,
                         testing::Values(MissingSinks{2, {0}}, MissingSinks{2, {1}},
                                         MissingSinks{4, {0}}, MissingSinks{4, {3}},
                                         MissingSinks{4, {0, 1}}, MissingSinks{4, {2, 3}},
                                         MissingSinks{6, {4, 5}}),
                         name_missing_sinks);

using WholePairLossTest = MissingSinkScenario;

TEST_P(WholePairLossTest, CuesResumeOnceItsSurfacesAreOutOfService) {
  start_whole_rig();
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(1ms);
  cut_power(missing_sinks_);
  advance_time(100ms);
  expect_pictures_on(served_surfaces_);
  // The lost pair may still be presenting, so no cue runs.
  EXPECT_THAT(send_request(make_cue(served_surfaces_)), testing::Not(is_acknowledged()));
  EXPECT_FALSE(get_status(get_leader()).ready);
  take_lost_surfaces_out_of_service();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  expect_pictures_on(served_surfaces_);
  EXPECT_TRUE(get_status(get_leader()).ready);
}

TEST_P(WholePairLossTest, ForcedRecoveryDeclaresOnlyTheSinksOffAirThatStaySilent) {
  start_whole_rig();
  const auto is_member = [&](NodeId sink) {
    return cluster_->get_sink_round().find_member(sink) != nullptr;
  };
  cluster_->get_host(get_leader()).force_recovery();
  advance_time(100ms);
  cut_power(missing_sinks_);
  advance_time(300ms);
  EXPECT_TRUE(std::ranges::any_of(missing_sinks_, is_member));
  cluster_->get_host(get_leader()).force_recovery();
  advance_time(300ms);
  EXPECT_TRUE(std::ranges::none_of(missing_sinks_, is_member));
}

INSTANTIATE_TEST_SUITE_P(Pair, WholePairLossTest,
                         testing::Values(MissingSinks{4, {0, 1}}, MissingSinks{4, {2, 3}},
                                         MissingSinks{6, {0, 1}}, MissingSinks{6, {4, 5}}),
                         name_missing_sinks);

using PairFirstStartTest = Scenario;

TEST_F(PairFirstStartTest, NoSinkPresentsBeforeTheFirstRelease) {
  create_cluster(make_rig(3, 2, 2));
  // Players render nothing before their first update.
  drop_messages(voters_, players_, is_message<FeedUpdate>, 500ms);
  simulation_->get_triggers().run_after_event(
      [](std::string_view name) { return name == "clock_era_started"; },
      [this](NodeId /*sink*/) { kill_nodes(voters_); });
  start_nodes(nodes_);
  advance_time(3s);
  ASSERT_FALSE(simulation_->get_triggers().has_pending_triggers());
  EXPECT_EQ(blank_count_, 0);
}

class OptionalPairTest : public Scenario {
 protected:
  void SetUp() override {
    auto rig = make_rig(3, 2, 4);
    rig.surfaces.back().optional = true;
    start_cluster(rig);
    optional_sinks_ = rig.list_sinks(kSurface1);
  }

  NodeList optional_sinks_;
};

TEST_F(OptionalPairTest, ShortSilenceOfBothSinksLeavesThePicture) {
  drop_messages(optional_sinks_, voters_, [](const Message& /*message*/) { return true; }, 60ms);
  advance_time(500ms);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(OptionalPairTest, ShortSilenceLeavesThePictureOfASurfaceOutOfService) {
  ASSERT_THAT(send_request(make_request(ServiceChange{kSurface1, false})), is_acknowledged());
  drop_messages(optional_sinks_, voters_, [](const Message& /*message*/) { return true; }, 60ms);
  advance_time(500ms);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(OptionalPairTest, ReleaseOfALaterRoundStopsAnExcludedPair) {
  auto isolated_nodes = list_players(kSurface1);
  isolated_nodes.insert(isolated_nodes.end(), optional_sinks_.begin(), optional_sinks_.end());
  isolate_nodes(isolated_nodes, 600ms);
  ASSERT_THAT(send_request(make_cue(SurfaceSet{kSurface0})), is_acknowledged());
  advance_time(200ms);
  // The other sinks keep the release on their disks, and adopt the old round from the pair.
  kill_nodes(voters_);
  const auto other_sinks = exclude_nodes(sinks_, optional_sinks_);
  cut_power(other_sinks);
  start_nodes(other_sinks);
  advance_time(700ms);
  for (const auto sink : optional_sinks_) EXPECT_FALSE(get_status(sink).presenting);
}

TEST_F(OptionalPairTest, LongSilenceTowardTheVotersEndsThePictureUntilItIsOver) {
  advance_time(kRecoveryTimeout);
  drop_messages(optional_sinks_, voters_, [](const Message& /*message*/) { return true; }, 400ms);
  EXPECT_THAT(send_request(make_cue(SurfaceSet{kSurface0})), is_acknowledged());
  advance_time(400ms + kCatchUpTimeout);
  EXPECT_GT(std::exchange(blank_count_, 0), 0);
  advance_time(100ms);
  EXPECT_EQ(blank_count_, 0);
}

/// Its second recording has the ticks of the first pair only while `has_first_pair` is set.
class ExcludedPairRecordingTest : public OptionalPairTest {
 protected:
  struct Recorder final : sim::Observer {
    void observe_sink_tick(NodeId sink, const ClosedTick& tick) override {
      if (has_first_pair || rig.get_pair(sink) != 0) merger.add_tick({sink, tick});
    }

    Rig rig = make_rig(3, 2, 4);
    DisplayMerger merger{rig};
    bool has_first_pair = true;
  };

  Recorder recorder_;
};

TEST_F(ExcludedPairRecordingTest, ItsOldReleaseIsNoLateRelease) {
  cluster_->add_observer(recorder_);
  advance_time(100ms);
  auto isolated_nodes = list_players(kSurface1);
  isolated_nodes.insert(isolated_nodes.end(), optional_sinks_.begin(), optional_sinks_.end());
  isolate_nodes(isolated_nodes, 600ms);
  recorder_.has_first_pair = false;
  ASSERT_THAT(send_request(make_cue(SurfaceSet{kSurface0})), is_acknowledged());
  advance_time(200ms);
  recorder_.has_first_pair = true;
  advance_time(1s);

  HistoryChecker checker(*cluster_);
  while (const auto displayed = recorder_.merger.take_tick(last_tick_))
    checker.observe_displayed_tick(*displayed);
  checker.finish_report();
}

TEST_F(OptionalPairTest, CuesResumeWithoutAnOperatorAfterItsLoss) {
  cut_power(optional_sinks_);
  const auto reply = send_request(make_cue(SurfaceSet{kSurface0}));
  EXPECT_THAT(reply, is_acknowledged());
  EXPECT_LE(reply.assigned_frame - reply.requested_frame, 10);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

class KnownBugJoiningSinkTest : public Scenario {
 protected:
  void TearDown() override {}
};

TEST_F(KnownBugJoiningSinkTest, DoesNotFenceItsCutOffPartnerBeforeItPresents) {
  start_cluster(make_rig(3, 3, 6));
  const auto& rig = cluster_->get_rig();
  // The pair with neither role.
  const auto pair =
      rig.list_pair_sinks(3 - rig.get_pair(get_arbiter()) - rig.get_pair(get_witness()));
  cut_links({pair[1]}, exclude_nodes(nodes_, players_));
  cut_power({pair[0]});
  advance_time(300ms);
  ASSERT_EQ(blank_count_, 0);
  start_nodes({pair[0]});
  constexpr auto kJournalPath = "journal/bugs/joining-sink-fences-its-partner.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(advance_time(500ms)) << kJournalPath,
                          "is connected to member " + rig.get_node_name(pair[1]));
}

using JoiningSinkTest = Scenario;

TEST_F(JoiningSinkTest, WaitsUntilItsAnsweringPartnerHasAssertedTheEpoch) {
  start_cluster(make_rig(3, 3, 6));
  const auto& rig = cluster_->get_rig();
  // The pair with neither role.
  const auto pair =
      rig.list_pair_sinks(3 - rig.get_pair(get_arbiter()) - rig.get_pair(get_witness()));
  // The partner answers the probes, but does not learn of the round that raises the epoch.
  const auto senders = exclude_nodes(nodes_, players_);
  drop_messages(senders, {pair[1]}, is_message<ReleaseRequest>, 600ms);
  drop_messages(senders, {pair[1]}, is_message<MemberUpdate>, 600ms);
  cut_power({pair[0]});
  advance_time(300ms);
  start_nodes({pair[0]});
  advance_time(290ms);
  EXPECT_EQ(cluster_->get_sink_round().find_member(pair[0]), nullptr);
  advance_time(500ms);
  EXPECT_NE(cluster_->get_sink_round().find_member(pair[0]), nullptr);
  EXPECT_EQ(blank_count_, 0);
}

using ErasedPairTest = Scenario;

TEST_F(ErasedPairTest, SinkCannotServeAnotherSurfaceUntilAVoterReturns) {
  start_cluster(make_rig(3, 2, 2));
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(100ms);
  kill_nodes(voters_);
  kill_nodes(sinks_);
  kill_nodes(list_players(kSurface0));
  get_disk(sink_).replace_content({});
  start_nodes(list_players(kSurface0));
  start_nodes({sink_});
  advance_time(1s);
  EXPECT_FALSE(get_surface_status(kSurface0).on_air.has_value());
  EXPECT_TRUE(get_surface_status(kSurface1).on_air.has_value());

  start_nodes(voters_);
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(get_surface_status(kSurface0).on_air.has_value());
}

}  // namespace
}  // namespace cuelock::sim
