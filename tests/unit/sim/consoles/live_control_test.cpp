// Faders, and the commands that go straight to the sink.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using LiveControlTest = ShowScenario;

TEST_F(LiveControlTest, SixteenFadersAt44HzLogOneCuePerFrameAndDelayNoGo) {
  load_list(make_list(8));
  const auto first_tick = last_tick_;
  for (std::int64_t level = 1; level <= 88; ++level) {
    for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
      cluster_->submit_level(
          voters_[1],
          {.type = ActionType::kLevel, .surfaces = {kSurface0}, .layer = layer, .opacity = level});
      advance_time(1420us);
    }
    if (level % 11 == 0) cluster_->submit_request(voters_[1], make_transport(TransportVerb::kGo));
  }
  advance_time(100ms);
  for (const auto& attempt : cluster_->get_attempts())
    EXPECT_THAT(wait_for_reply(attempt), is_on_time());
  EXPECT_LE(presented_record_.cue_sequence, 8 + (last_tick_ - first_tick));
  EXPECT_EQ(compute_playback().opacities[7], 88);
}

TEST_F(LiveControlTest, MuteActsOnTheNextTickWithoutAQuorumAndSurvivesASinkRestart) {
  kill_nodes({voters_[1], voters_[2]});
  advance_time(500ms);
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  EXPECT_TRUE(muted_);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(500ms);
  EXPECT_TRUE(muted_);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  EXPECT_FALSE(muted_);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(LiveControlTest, SinkStartsMutedAfterARestartOfTheWholeRig) {
  cut_power(nodes_);
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_TRUE(muted_);
  EXPECT_EQ(get_status(sink_).mute, MuteState::kAfterRestart);
}

TEST_F(LiveControlTest, PanicWithoutAQuorumMutesAfter100Ms) {
  kill_nodes({voters_[1], voters_[2]});
  cluster_->submit_request(voters_[0], make_transport(TransportVerb::kPanic));
  advance_time(99ms);
  EXPECT_FALSE(muted_);
  advance_time(20ms);
  EXPECT_TRUE(muted_);
}

TEST_F(LiveControlTest, MuteAndPanicThatWaitedInAPausedVoterDoNotUndoARestore) {
  const auto voter = list_followers().front();
  cluster_->get_host(voter).pause_process(1500ms);
  cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  cluster_->submit_request(voter, make_transport(TransportVerb::kPanic));
  advance_time(300ms);
  const auto& restore = cluster_->submit_sink_command(get_leader(), {SinkVerb::kRestore});
  advance_time(2s);
  EXPECT_THAT(restore.reply.value(), is_acknowledged());
  EXPECT_FALSE(muted_);
}

TEST_F(LiveControlTest, ManualTakeoverAndDrainLeaveNoBlank) {
  const auto primary = get_on_air_player(kSurface0);
  const auto standby = cluster_->get_rig().get_partner(primary);
  EXPECT_THAT(send_sink_command(SinkVerb::kTakeOver, standby), is_acknowledged());
  EXPECT_EQ(get_on_air_player(kSurface0), standby);
  advance_time(100ms);
  EXPECT_THAT(send_sink_command(SinkVerb::kDrain, standby), is_acknowledged());
  EXPECT_EQ(get_on_air_player(kSurface0), primary);
  kill_nodes({primary});
  advance_time(100ms);
  EXPECT_EQ(get_on_air_player(kSurface0), standby);
  EXPECT_THAT(send_sink_command(SinkVerb::kTakeOver, primary),
              is_refused(RefusalReason::kNoStandby));
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(LiveControlTest, RestoreThatIsAcknowledgedWhileTheRigRestartsStands) {
  cut_power(nodes_);
  start_nodes(nodes_);
  const SinkAttempt& attempt = cluster_->submit_sink_command(voters_[0], {SinkVerb::kRestore});
  advance_time(kRecoveryTimeout);
  EXPECT_THAT(attempt.reply.value(), is_acknowledged());
  EXPECT_FALSE(muted_);
}

TEST_F(LiveControlTest, DelayedFaderCueOfACrashedVoterDoesNotReplaceANewerLevel) {
  load_list(make_list(1));
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  const auto voter = list_followers().front();
  Action action{.type = ActionType::kLevel, .surfaces = {kSurface0}, .opacity = 1};
  cluster_->get_network().add_fault(
      {voter}, voters_, {.clogged = true, .filter = is_message<ForwardedRequests>}, 500ms);
  cluster_->submit_level(voter, action);
  advance_time(2ms);
  kill_nodes({voter});
  cluster_->clear_faults();
  advance_time(200ms);
  action.opacity = 2;
  cluster_->submit_level(voter, action);
  advance_time(500ms);
  EXPECT_EQ(compute_playback().opacities[0], 2);
}

}  // namespace
}  // namespace cuelock::sim
