// The mute of a sink that has lost its marker.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using MuteRecoveryTest = ShowScenario;

TEST_F(MuteRecoveryTest, RestoreSurvivesAPowerLossRightAfterItsAcknowledgement) {
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  get_disk(sink_).delay_syncs(50ms, 50ms, 100ms);
  const SinkAttempt& attempt = cluster_->submit_sink_command(get_leader(), {SinkVerb::kRestore});
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  cut_power({sink_});
  start_nodes({sink_});
  advance_time(1s);
  EXPECT_FALSE(muted_);
}

TEST_F(MuteRecoveryTest, RestoreThatEveryVoterMissedSurvivesAPowerLoss) {
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  drop_messages({sink_}, voters_, is_message<SinkStatus>);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  cut_power({sink_});
  cluster_->clear_faults();
  advance_time(1s);
  EXPECT_FALSE(muted_);
}

TEST_F(MuteRecoveryTest, EmptySinkInheritsAMuteThatAVoterKnowsOnlyFromItsAcknowledgement) {
  drop_messages({sink_}, voters_, is_message<SinkStatus>);
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  cluster_->clear_faults();
  advance_time(1s);
  EXPECT_TRUE(muted_);
}

TEST_F(MuteRecoveryTest, FailingDiskDoesNotPreventAnAcknowledgement) {
  get_disk(sink_).fail_writes();
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  EXPECT_TRUE(muted_);
}

TEST_F(MuteRecoveryTest, EmptySinkInheritsTheLatestStateAlthoughAVoterMissedIt) {
  for (const auto verb : {SinkVerb::kMute, SinkVerb::kRestore}) {
    cut_links({list_followers().front()}, {sink_}, 300ms);
    cluster_->submit_sink_command(get_leader(), {verb});
    advance_time(300ms);
    cut_power({sink_});
    get_disk(sink_).replace_content({});
    start_nodes({sink_});
    advance_time(1s);
    EXPECT_EQ(muted_, verb == SinkVerb::kMute);
  }
}

}  // namespace
}  // namespace cuelock::sim
