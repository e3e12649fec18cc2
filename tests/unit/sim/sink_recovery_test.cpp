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

}  // namespace
}  // namespace cuelock::sim
