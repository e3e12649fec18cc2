// The mute and the drains through restarts and partitions.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using OutputRegisterTest = ShowScenario;

TEST_F(OutputRegisterTest, RestoreSurvivesAPowerLossRightAfterItsAcknowledgement) {
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  get_disk(sink_).delay_syncs(50ms, 50ms, 100ms);
  const SinkAttempt& attempt = cluster_->submit_sink_command(get_leader(), {SinkVerb::kRestore});
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  cut_power({sink_});
  start_nodes({sink_});
  advance_time(1s);
  EXPECT_FALSE(muted_);
}

TEST_F(OutputRegisterTest, RestoreThatEveryVoterMissedSurvivesAPowerLoss) {
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  drop_messages({sink_}, voters_, is_message<SinkStatus>);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  cut_power({sink_});
  cluster_->clear_faults();
  advance_time(1s);
  EXPECT_FALSE(muted_);
}

TEST_F(OutputRegisterTest, EmptySinkInheritsAMuteThatAVoterKnowsOnlyFromItsAcknowledgement) {
  drop_messages({sink_}, voters_, is_message<SinkStatus>);
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  cluster_->clear_faults();
  advance_time(1s);
  EXPECT_TRUE(muted_);
}

TEST_F(OutputRegisterTest, MuteWhileTheSinkIsDownIsReportedAndCanBeWithdrawn) {
  kill_nodes({sink_});
  advance_time(1s);
  for (const auto verb : {SinkVerb::kMute, SinkVerb::kRestore}) {
    cluster_->submit_sink_command(get_leader(), {verb});
    advance_time(200ms);
    for (const auto voter : voters_)
      EXPECT_EQ(get_status(voter).mute != MuteState::kOff, verb == SinkVerb::kMute);
  }
  start_nodes({sink_});
  advance_time(1s);
  EXPECT_FALSE(muted_);
}

TEST_F(OutputRegisterTest, FailingDiskDoesNotPreventAnAcknowledgement) {
  get_disk(sink_).fail_writes();
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  EXPECT_TRUE(muted_);
}

TEST_F(OutputRegisterTest, EmptySinkInheritsTheLatestStateAlthoughAVoterMissedIt) {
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

TEST_F(OutputRegisterTest, DrainSurvivesTheLossOfTheSinksDiskAndOfEveryVotersMemory) {
  const auto player = get_on_air_player(kSurface0);
  EXPECT_THAT(send_sink_command(SinkVerb::kDrain, player), is_acknowledged());
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(get_surface_status(kSurface0).drained, player);
  EXPECT_NE(get_on_air_player(kSurface0), player);
}

TEST_F(OutputRegisterTest, MuteActsAtOnceButIsAcknowledgedOnlyWhenItsVoterHasStoredIt) {
  get_disk(voters_[0]).delay_syncs(400ms, 400ms, 100ms);
  const auto& attempt = cluster_->submit_sink_command(voters_[0], {SinkVerb::kMute});
  advance_time(300ms);
  EXPECT_TRUE(muted_);
  EXPECT_FALSE(attempt.reply);
  advance_time(300ms);
  EXPECT_THAT(attempt.reply.value(), is_acknowledged());
}

TEST_F(OutputRegisterTest, MuteFromBeforeTheStartOfTheSinkActs) {
  kill_nodes({sink_});
  cluster_->submit_sink_command(get_leader(), {SinkVerb::kMute});
  advance_time(3s);
  start_nodes({sink_});
  advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 1s);
  EXPECT_TRUE(muted_);
}

TEST_F(OutputRegisterTest, DelayedMuteDoesNotUndoARestoreThatFollowedItBy5Ms) {
  cut_links({voters_[2]}, {sink_}, 30ms);
  cluster_->submit_sink_command(voters_[2], {SinkVerb::kMute});
  advance_time(5ms);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  advance_time(300ms);
  EXPECT_FALSE(muted_);
}

}  // namespace
}  // namespace cuelock::sim
