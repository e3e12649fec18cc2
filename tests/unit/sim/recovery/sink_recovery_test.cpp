#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using SinkRecoveryTest = Scenario;

class SinkRestartTest : public Scenario,
                        public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(SinkRestartTest, PresentsWithin250MsAtTheCorrectFrameAboveEveryEarlierEpoch) {
  const auto [has_quorum, has_disk] = GetParam();
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  EXPECT_THAT(send_request(make_scheduled_cue(30)), is_on_time());
  const auto before = presented_record_;
  const auto restart_frame = cluster_->get_show_frame(cluster_->get_time() + 1s);
  kill_nodes({sink_});
  if (!has_quorum) kill_nodes(voters_);
  if (!has_disk) get_disk(sink_).replace_content({});
  advance_time(1s);

  start_nodes({sink_});
  advance_time(250ms);
  EXPECT_NEAR(presented_record_.show_frame - restart_frame, 15, 1);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
  EXPECT_GT(presented_record_.epoch, before.epoch);
}

INSTANTIATE_TEST_SUITE_P(QuorumAndDisk, SinkRestartTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(SinkRecoveryTest, SinkWithoutItsMarkerPresentsNothingUntilALeaderAnswers) {
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  kill_nodes(voters_);
  cut_power({sink_});
  const auto before = presented_record_;
  start_nodes({sink_});
  advance_time(2s);
  EXPECT_EQ(presented_record_, before);

  start_nodes(voters_);
  advance_until([&] { return presented_record_ != before; }, kRecoveryTimeout);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

/// The parameter tells whether the sink resumes from the players.
class SinkBacklogTest : public Scenario, public testing::WithParamInterface<bool> {};

TEST_P(SinkBacklogTest, StoresALongLogInBoundedWrites) {
  auto rig = make_rig(5, 2);
  rig.snapshot_interval = 1;
  start_cluster(rig);
  for (int count = 0; count < 200; ++count)
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  const auto release_index = get_status(sink_).release_index;
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  if (GetParam()) kill_nodes(voters_);
  const auto old_tick = last_tick_;
  start_nodes({sink_});
  advance_until([&] { return last_tick_ > old_tick; }, 250ms);
  if (GetParam()) start_nodes(voters_);

  const auto read_count = get_disk(sink_).get_page_store().blocking_read_count;
  auto stored_index = get_disk(sink_).get_synced_log().log.get_last_index();
  ASSERT_GT(release_index - stored_index, 200);
  advance_until(
      [&] {
        const auto index = get_disk(sink_).get_synced_log().log.get_last_index();
        EXPECT_LE(index - std::exchange(stored_index, index), 100);
        return index >= release_index;
      },
      kRecoveryTimeout);
  EXPECT_EQ(get_disk(sink_).get_page_store().blocking_read_count, read_count);
}

INSTANTIATE_TEST_SUITE_P(Source, SinkBacklogTest, testing::Bool());

TEST_F(SinkRecoveryTest, SinkThatIsLateInItsWarmUpStartsWithTheCurrentTick) {
  start_cluster();
  // An absent player makes the warm-up last until its timeout.
  kill_nodes({sink_, players_[0]});
  const auto old_tick = last_tick_;
  start_nodes({sink_});
  advance_until([&] { return get_status(sink_).show_frame.has_value(); }, 1s);
  advance_time(20ms);
  ASSERT_EQ(last_tick_, old_tick);
  max_lateness_ = {};
  cluster_->get_host(sink_).pause_process(100ms);
  advance_time(200ms);
  EXPECT_GT(last_tick_, old_tick);
  EXPECT_LT(max_lateness_, 17ms);
}

TEST_F(SinkRecoveryTest, CuesAreRefusedWhileTheSinkIsDown) {
  start_cluster();
  kill_nodes({sink_});
  advance_time(1s);
  EXPECT_THAT(send_request(make_cue()), is_refused(RefusalReason::kSinkUnavailable));
}

TEST_F(SinkRecoveryTest, FullDiskRaisesAnAlarmAndFramesContinue) {
  start_cluster();
  get_disk(sink_).fail_writes();
  for (int cue_index = 0; cue_index < 30; ++cue_index) {
    EXPECT_THAT(send_request(make_cue()), is_on_time());
    advance_time(1s);
  }
  EXPECT_TRUE(get_status(get_leader()).frame_log_failing);
  EXPECT_EQ(presented_record_.cue_sequence, 30);
  EXPECT_EQ(blank_count_, 0);

  get_disk(sink_).clear_faults();
  advance_time(2s);
  EXPECT_EQ(get_disk(sink_).get_synced_log().log.get_last_index(), get_status(sink_).release_index);
}

TEST_F(SinkRecoveryTest, WholeRigResumesAtALaterFrameAfterPowerLoss) {
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  advance_time(30s);
  const auto before = presented_record_;
  cut_power(nodes_);
  start_nodes(nodes_);
  advance_until([&] { return presented_record_ != before; }, kRecoveryTimeout);
  EXPECT_GT(presented_record_.show_frame, before.show_frame);
  EXPECT_EQ(presented_record_.history_hash, before.history_hash);
}

TEST_F(SinkRecoveryTest, ErasedSinkTakesNoLimitFromALaggingAndAnEmptyVoter) {
  start_cluster(make_rig(3, 1));
  cut_power({sink_});
  kill_nodes(nodes_);
  start_nodes(exclude_nodes(nodes_, {voters_[0]}));
  advance_time(3s);
  const auto tick = last_tick_;

  cut_power({sink_});
  kill_nodes(nodes_);
  for (const auto node : {sink_, voters_[1]}) get_disk(node).replace_content({});
  start_nodes(exclude_nodes(nodes_, {voters_[2]}));
  advance_time(1s);
  start_nodes(nodes_);
  advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
  EXPECT_GT(last_tick_, tick);
}

/// The parameter is whether the wall clock of the lagging voter shows the time that was skipped.
class LaggingVoterTest : public Scenario, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WallClock, LaggingVoterTest, testing::Bool());

TEST_P(LaggingVoterTest, ClockSkipsPastTheLogAfterAForcedRecoveryWithoutTheLatestLimit) {
  start_cluster(make_rig(3, 1));
  kill_nodes({voters_[0]});
  for (int era_count = 0; era_count < 2; ++era_count) {
    cut_power({sink_});
    kill_nodes(nodes_);
    const auto running_nodes = exclude_nodes(nodes_, {voters_[0]});
    for (const auto node : GetParam() ? nodes_ : running_nodes)
      cluster_->get_host(node).step_wall_clock(5min);
    start_nodes(running_nodes);
    advance_time(kRecoveryTimeout);
  }
  const auto tick = last_tick_;

  cut_power({sink_});
  kill_nodes(nodes_);
  for (const auto node : {sink_, voters_[1]}) get_disk(node).replace_content({});
  cut_links({voters_[0]}, {voters_[1]}, 2s);
  start_nodes(exclude_nodes(nodes_, {voters_[2]}));
  cluster_->get_host(voters_[0]).force_recovery();
  advance_time(500ms);
  ASSERT_EQ(get_status(sink_).show_frame.value() > tick, GetParam());
  start_nodes(nodes_);
  advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
  EXPECT_GT(last_tick_, tick);
}

/// The parameter is whether the sink keeps its marker.
class WarmUpTest : public Scenario, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Marker, WarmUpTest, testing::Bool());

TEST_P(WarmUpTest, RepliesAfterARestartNameNoWorkingSurface) {
  start_cluster();
  for (const auto downtime : {0ms, 100ms, 1000ms}) {
    if (GetParam()) {
      kill_nodes({sink_});
    } else {
      cut_power({sink_});
    }
    advance_time(downtime);
    start_nodes({sink_});
    std::vector<const Attempt*> attempts;
    for (int count = 0; count < 200; ++count) {
      attempts.push_back(&cluster_->submit_request(get_leader(), make_cue()));
      advance_time(10ms);
    }
    for (const auto* attempt : attempts) {
      const auto reply = wait_for_reply(*attempt);
      EXPECT_TRUE(reply.failed_surfaces.empty() && reply.skipped_surfaces.empty())
          << attempt->request.request_id << " after " << downtime.count() << " ms of downtime";
    }
    EXPECT_THAT(attempts.back()->reply.value(), is_on_time());
  }
}

TEST_P(WarmUpTest, ReleaseObtainedJustBeforeTheTickOfACueBlanksNoNewPlayer) {
  start_cluster(make_rig(1, 1));
  for (auto outage = 400'000us; outage < 440ms; outage += 250us) {
    const auto first_index = get_status(voters_[0]).last_index + 1;
    // The leader learns of the release, but the sink fails before it has an outcome.
    simulation_->get_triggers().run_after_message(
        [&](const Message& message) {
          const auto* report = std::get_if<ReleaseReport>(&message);
          return report != nullptr && report->release.index >= first_index;
        },
        [&](NodeId /*sink*/) { kill_nodes(exclude_nodes(nodes_, voters_)); });
    for (std::int64_t delay_frames = 22; delay_frames < 34; ++delay_frames)
      cluster_->submit_request(voters_[0], make_scheduled_cue(delay_frames));
    advance_time(15ms);
    if (!GetParam()) cut_power({sink_});
    get_disk(sink_).replace_content({});
    cut_links(voters_, players_, 1s);
    cluster_->get_network().add_fault(
        voters_, {sink_}, {.clogged = true, .filter = std::not_fn(is_message<ClockReply>)}, outage);
    start_nodes(nodes_);
    advance_time(kRecoveryTimeout);
  }
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(SinkRecoveryTest, NewEraStartsAfterTheFramesOfASinkThatNeverPresented) {
  start_cluster(make_rig(1, 1));
  kill_nodes(exclude_nodes(nodes_, voters_));
  advance_time(1800ms);
  start_nodes({sink_});
  advance_time(40ms);
  kill_nodes(nodes_);
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(SinkRecoveryTest, SinkDoesNotTakeItsTimeFromDelayedProbes) {
  start_cluster();
  const auto expected_frame = cluster_->get_show_frame(cluster_->get_time() + 1s);
  kill_nodes({sink_});
  cluster_->get_network().add_fault({sink_}, nodes_, {.clogged = true}, 100ms);
  start_nodes({sink_});
  advance_time(1ms);
  cluster_->get_host(sink_).pause_process(110ms);
  advance_time(105ms);
  cut_links({sink_}, nodes_, 200ms);
  advance_time(894ms);
  EXPECT_NEAR(last_tick_ - expected_frame, 0, 1);
}

TEST_F(SinkRecoveryTest, SinkWithAnOldDiskAndNoMarkerPresentsWithin250MsInALargeRig) {
  start_cluster(make_rig(5, 48));
  get_disk(sink_).fail_writes();
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  cut_power({sink_});
  get_disk(sink_).clear_faults();
  const auto old_tick = last_tick_;
  start_nodes({sink_});
  // Every player announces a release that the sink lacks, before any voter does.
  cut_links(voters_, {sink_}, 50ms);
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(250ms);
  EXPECT_GT(last_tick_, old_tick);
}

TEST_F(SinkRecoveryTest, CueThatIsPresentedDuringABackfillIsAcknowledged) {
  start_cluster();
  // No result is final until the next sink has the complete entry of this undecided cue.
  const auto release_index = get_status(sink_).release_index;
  cluster_->submit_request(get_leader(), make_cue());
  cluster_->get_network().add_fault({sink_}, voters_, kLinkDown, 20ms);
  advance_time(20ms);
  ASSERT_GT(get_status(sink_).release_index, release_index);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  const auto has_first_entry = [](const Message& message) {
    const auto* update = std::get_if<FeedUpdate>(&message);
    return update != nullptr && update->slice.previous == LogPosition();
  };
  drop_messages(voters_, {sink_}, has_first_entry, 1s);
  start_nodes({sink_});
  advance_time(700ms);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(SinkRecoveryTest, VoterThatDeliversPartialBatchesDoesNotDelayAnEmptySink) {
  start_cluster(make_rig(1, 2));
  for (int count = 0; count < 3000; ++count) cluster_->submit_request(get_leader(), make_cue());
  advance_time(1s);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  const auto exceeds_rate = [this,
                             next_time = std::make_shared<GlobalTime>()](const Message& message) {
    const auto* update = std::get_if<FeedUpdate>(&message);
    if (update == nullptr) return false;
    if (!update->continued || cluster_->get_time() < *next_time) return true;
    *next_time = cluster_->get_time() + 10ms;
    return false;
  };
  drop_messages(voters_, {sink_}, exceeds_rate, 1s);
  const auto old_tick = last_tick_;
  start_nodes({sink_});
  advance_time(250ms);
  EXPECT_GT(last_tick_, old_tick);
}

}  // namespace
}  // namespace cuelock::sim
