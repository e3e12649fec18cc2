// One scenario for each defect in journal/simulator-findings.md.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using RegressionTest = Scenario;

TEST_F(RegressionTest, RigRestartsWithAnUnreleasedCueForASurfaceWithoutPlayers) {
  start_cluster();
  kill_nodes(list_players(kSurface0));
  const auto cue = make_scheduled_cue(100'000);
  cluster_->submit_request(get_leader(), cue);
  advance_time(10ms);
  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  start_nodes(exclude_nodes(nodes_, list_players(kSurface0)));

  advance_until([&] { return get_surface_status(kSurface1).on_air.has_value(); }, 3s);
  advance_until([&] { return get_status(get_leader()).presenting; }, 1ms);
  const auto reply = send_request(cue);
  EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(reply.failed_surfaces, testing::ElementsAre(kSurface0));
}

TEST_F(RegressionTest, DeposedLeaderWithAShortConflictingSuffixCatchesUp) {
  start_cluster();
  const auto old_leader = get_leader();
  isolate_nodes({old_leader}, 500ms);
  const auto& attempt = cluster_->submit_request(old_leader, make_scheduled_cue(60));
  EXPECT_THAT(wait_for_reply(attempt), is_on_time());
  EXPECT_LT(attempt.replied_at - attempt.sent_at, 530ms);
}

TEST_F(RegressionTest, DelayedOfferOfAnEarlierRoundDoesNotReleaseARefusedCue) {
  start_cluster();
  const auto match_offers = [index = get_status(get_leader()).last_index](bool of_later_round) {
    return [=](const Message& message) {
      const auto* request = std::get_if<ReleaseRequest>(&message);
      return request != nullptr && request->limit.index > index &&
             (request->reschedule_index > index) == of_later_round;
    };
  };
  // Some duplicates arrive after the surface has returned, and before the cutoff of the cue.
  cluster_->get_network().add_fault(
      voters_, {sink_},
      {.duplicate_percent = 100, .max_delay = 800ms, .filter = match_offers(false)}, 300ms);
  drop_messages(voters_, {sink_}, match_offers(true), 800ms);
  isolate_nodes(list_players(kSurface0), 300ms);
  const auto& attempt = cluster_->submit_request(get_leader(), make_scheduled_cue(60));
  advance_time(2s);
  EXPECT_THAT(wait_for_reply(attempt), is_refused(RefusalReason::kSurfaceDark));
  EXPECT_EQ(presented_record_.cue_sequence, 0);
}

TEST_F(RegressionTest, BackoffAfterManyMissedCutoffsDoesNotOutlastTheFault) {
  start_cluster();
  // No offer reaches the sink, while the players stay on air.
  drop_messages(
      voters_, {sink_},
      [](const Message& message) {
        const auto* request = std::get_if<ReleaseRequest>(&message);
        return request != nullptr && request->limit != LogPosition();
      },
      5s);
  auto cue = make_cue();
  cue.max_delay_frames = 1000;
  cluster_->submit_request(get_leader(), cue);
  advance_time(5s + kRecoveryTimeout);
  ASSERT_GT(simulation_->get_coverage().event_counts.at("cutoff_missed"), 8);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(RegressionTest, DelayedSinkStatusDoesNotReplaceANewerOne) {
  start_cluster();
  kill_nodes(list_players(kSurface0));
  advance_time(300ms);
  cluster_->get_network().add_fault({sink_}, voters_, {.clogged = true}, 1s);
  advance_time(300ms);
  cluster_->clear_faults();
  advance_time(701ms);
  EXPECT_TRUE(get_status(get_leader()).ready);
}

TEST_F(RegressionTest, DelayedReleaseReportDoesNotMakeASurfaceDarkAgain) {
  start_cluster();
  kill_nodes(list_players(kSurface0));
  advance_time(300ms);
  cluster_->get_network().add_fault({sink_}, voters_, {.clogged = true}, 1s);
  advance_time(50ms);
  cluster_->clear_faults();
  advance_time(951ms);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(RegressionTest, DelayedMessagesOfTheLeaderDoNotReplaceNewerOnes) {
  start_cluster(make_rig(3, 1));
  const auto followers = list_followers();
  kill_nodes({followers[0]});
  advance_time(300ms);
  cluster_->get_network().add_fault({get_leader()}, nodes_, {.clogged = true}, 1s);
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(10ms);
  cluster_->clear_faults();
  advance_time(989ms);
  for (auto elapsed = 0us; elapsed < 3ms; elapsed += 100us) {
    advance_time(100us);
    ASSERT_TRUE(get_status(followers[1]).redundant);
    ASSERT_TRUE(get_status(sink_).redundant);
  }
}

TEST_F(RegressionTest, PlayerThatAwaitedAReleaseFetchesANewGapAtOnce) {
  start_cluster();
  // The sink does not wait for this surface, and its players get entries only by fetching.
  EXPECT_THAT(send_request(make_request(ServiceChange{kSurface0, false})), is_acknowledged());
  for (int round = 0; round < 40; ++round) {
    const auto leader = get_leader();
    cut_links(voters_, {sink_}, 100ms + (round * 1ms));
    const auto& attempt = cluster_->submit_request(list_followers().front(), make_cue());
    advance_time(5ms);
    cut_links(list_players(kSurface0), voters_, 300ms);
    kill_nodes({leader});
    EXPECT_THAT(wait_for_reply(attempt), is_deferred());
    start_nodes({leader});
    advance_time(500ms);
  }
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(RegressionTest, EmptySinkFetchesFromPlayersWhileTheVotersCannotHearIt) {
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  for (int round = 0; round < 20; ++round) {
    kill_nodes({sink_});
    get_disk(sink_).replace_content({});
    cluster_->get_network().add_fault({sink_}, voters_, {.loss_percent = 100}, 400ms);
    const auto tick = last_tick_;
    start_nodes({sink_});
    advance_time(250ms + (round * 100us));
    EXPECT_GT(last_tick_, tick);
  }
}

TEST_F(RegressionTest, ErasedSinkRepeatsNoTickThatItPresentedWithoutVoters) {
  start_cluster();
  kill_nodes(voters_);
  advance_time(30s);
  const auto tick = last_tick_;
  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  start_nodes(nodes_);
  advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
  EXPECT_GT(last_tick_, tick);
}

TEST_F(RegressionTest, RebootedSinkDoesNotInheritAnEarlierEraFromAnIsolatedPlayer) {
  start_cluster();
  const auto survivor = players_.front();
  isolate_nodes({survivor}, 3s);
  cut_power(exclude_nodes(nodes_, {survivor}));
  start_nodes(nodes_);
  advance_time(3s);
  const auto tick = last_tick_;

  cut_power({sink_});
  get_disk(sink_).replace_content({});
  isolate_nodes({survivor, sink_}, 500ms);
  start_nodes({sink_});
  advance_time(1500ms);
  EXPECT_GT(last_tick_, tick);
}

TEST_F(RegressionTest, SecondPowerLossBeforeTheClockLimitIsSyncedRepeatsNoTick) {
  start_cluster();
  cut_power(nodes_);
  drop_messages(nodes_, exclude_nodes(voters_, {voters_[0]}), is_message<ClockReply>, 1s);
  start_nodes(nodes_);
  advance_time(1s);
  ASSERT_TRUE(get_status(sink_).presenting);
  const auto tick = last_tick_;

  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  start_nodes(exclude_nodes(nodes_, {voters_[0]}));
  advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
  EXPECT_GT(last_tick_, tick);
}

TEST_F(RegressionTest, ErasedSinkRepeatsNoTickOfAnEraThatNoSurvivorKnows) {
  start_cluster();
  const auto survivor = players_.front();
  isolate_nodes({survivor}, 2s);
  const auto others = exclude_nodes(nodes_, {survivor, players_.back()});
  // One player keeps the log, so that the sink can present without voters, but cannot send the
  // time.
  drop_messages({players_.back()}, {sink_}, is_message<ClockReply>, 1s);
  kill_nodes(others);
  start_nodes(exclude_nodes(others, voters_));
  advance_time(1500ms);
  ASSERT_TRUE(get_status(sink_).presenting);
  const auto tick = last_tick_;

  cut_power(exclude_nodes(nodes_, {survivor}));
  get_disk(sink_).replace_content({});
  advance_time(1s);
  start_nodes(nodes_);
  advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
  EXPECT_GT(last_tick_, tick);
}

TEST_F(RegressionTest, ReleaseDuringWarmUpSurvivesTheSinkAndTheOnlyVoter) {
  start_cluster(make_rig(1, 1));
  const auto release_index = get_status(sink_).release_index;
  cut_links(voters_, players_);
  drop_messages({sink_}, players_, is_message<FenceUpdate>, 300ms);
  drop_messages(players_, {sink_}, is_message<FetchRequest>, 300ms);
  cut_power({sink_});
  start_nodes({sink_});
  simulation_->get_triggers().run_after_message(
      [&](const Message& message) {
        const auto* update = std::get_if<FeedUpdate>(&message);
        return update != nullptr && update->release.index > release_index;
      },
      [&](NodeId /*sink*/) { kill_nodes({sink_, voters_[0]}); });
  advance_until([&] { return !cluster_->get_host(sink_).is_running(); }, 1s);
  const auto last_presented_frame = presented_record_.show_frame;
  start_nodes({sink_});
  advance_time(kCatchUpTimeout);
  EXPECT_GT(presented_record_.show_frame, last_presented_frame);
}

TEST_F(RegressionTest, BacklogOfDelayedRecordsDoesNotDisplaceTheCurrentOne) {
  start_cluster(make_rig(1, 1));
  advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
  cluster_->get_network().add_fault(players_, {sink_}, {.clogged = true}, 501ms);
  advance_time(520ms);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
}

TEST_F(RegressionTest, PlayerThatMissedTheProbesOfANewEraResynchronizesAtItsFirstTally) {
  start_cluster(make_rig(1, 1));
  for (auto outage = 400ms; outage < 650ms; outage += 50ms) {
    kill_nodes({sink_, voters_[0]});
    cluster_->get_network().add_fault({sink_, voters_[0]}, players_, kLinkDown, outage);
    start_nodes(nodes_);
    advance_time(outage + 80ms);
    ASSERT_EQ(presented_record_.show_frame, last_tick_);
    advance_time(kRecoveryTimeout);
  }
}

TEST_F(RegressionTest, FirstReleaseOfARebootedSinkWakesPlayersThatAreNotRendering) {
  start_cluster(make_rig(1, 1));
  cut_links(voters_, players_);
  cut_power(exclude_nodes(nodes_, voters_));
  const auto& event_counts = simulation_->get_coverage().event_counts;
  const auto caught_up_count = event_counts.at("player_caught_up");
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(10ms);  // The players' timers must not coincide with the release.
  start_nodes(nodes_);
  advance_until([&] { return get_disk(sink_).read_marker().has_value(); }, 1s);
  advance_time(3ms);
  EXPECT_EQ(event_counts.at("player_caught_up"), caught_up_count + 2);
}

TEST_F(RegressionTest, EmptySinkReturnsToAPlayerThatAnsweredWhileItWaitedForTheVoters) {
  start_cluster(make_rig(5, 4));
  for (const auto survivor : players_) {
    kill_nodes(exclude_nodes(nodes_, {survivor}));
    get_disk(sink_).replace_content({});
    const auto last_presented_frame = presented_record_.show_frame;
    start_nodes({sink_});
    advance_time(kCatchUpTimeout);
    ASSERT_GT(presented_record_.show_frame, last_presented_frame);
    start_nodes(nodes_);
    advance_time(kRecoveryTimeout);
  }
}

TEST_F(RegressionTest, RebootedSinkInheritsNoTimeFarBelowTheLimitOfAVoter) {
  start_cluster(make_rig(1, 1));
  cut_power({sink_});
  start_nodes({sink_});
  // The reply of a voter that has followed a later era, and then a replaced sink.
  auto& sink = cluster_->get_host(sink_);
  const ClockReply reply{.prober = sink.get_incarnation(), .bound = {.limit = ShowTime(320s)}};
  for (const Message& message : {Message(RegisterUpdate{}), Message(reply)}) {
    sink.enqueue_message(cluster_->get_time(), voters_[0],
                         cluster_->get_host(voters_[0]).get_incarnation(),
                         std::make_shared<Message>(message), Delivery::kUrgent);
  }
  advance_time(kRecoveryTimeout);
  EXPECT_GT(last_tick_, cluster_->get_rig().frame_rate.get_frame_at(reply.bound.limit));
}

TEST_F(RegressionTest, DelayedStatusFromALostEraDoesNotHideTheRunningSink) {
  start_cluster();
  const auto time = cluster_->get_time();
  const auto status = std::make_shared<const Message>(SinkStatus{
      .surfaces = std::vector<SurfaceStatus>(2), .sent_at = cluster_->get_show_time(time + 5min)});
  cluster_->get_host(get_leader())
      .enqueue_message(time, sink_, Incarnation(1), status, Delivery::kUrgent);
  advance_time(200ms);
  EXPECT_TRUE(get_status(get_leader()).ready);
}

TEST_F(RegressionTest, RestartedSinkIsNotReadyBeforeEverySurfaceWasPresented) {
  start_cluster();
  kill_nodes({sink_});
  kill_nodes(list_players(kSurface0));
  start_nodes({sink_});
  advance_until([&] { return get_status(sink_).ready || get_surface_status(kSurface0).dark; }, 1s);
  EXPECT_FALSE(get_status(sink_).ready);
}

/// The parameter tells whether one of the restarted players cannot reach the sink.
class ErasedSinkTest : public Scenario, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(PartnerCutOff, ErasedSinkTest, testing::Bool());

TEST_P(ErasedSinkTest, RestartedPlayersStayBlankUntilTheVoterIsReachable) {
  start_cluster(make_rig(1, 2));
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(100ms);
  isolate_nodes(voters_);
  kill_nodes({sink_});
  kill_nodes(list_players(kSurface0));
  get_disk(sink_).replace_content({});
  if (GetParam()) cut_links({list_players(kSurface0).back()}, {sink_});
  start_nodes(list_players(kSurface0));
  advance_time(kCatchUpTimeout);
  // Delays the first tick until the restart of the sink no longer excuses a blank one.
  cut_links(list_players(kSurface1), {sink_}, kCatchUpTimeout);
  start_nodes({sink_});
  advance_time(3s);
  EXPECT_FALSE(get_surface_status(kSurface0).on_air.has_value());
  EXPECT_TRUE(get_surface_status(kSurface1).on_air.has_value());

  cluster_->clear_faults();
  advance_time(kCatchUpTimeout);
  EXPECT_TRUE(get_surface_status(kSurface0).on_air.has_value());
}

}  // namespace
}  // namespace cuelock::sim
