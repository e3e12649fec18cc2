// The mute of an era that no clock has kept, and the commands that it hides.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class ReplacedSinkMuteTest : public ShowScenario {
 protected:
  /// The old sink starts an era with nodes that have missed its replacement. Their voter stores the
  /// era's mute but not its clock, and the spare then inherits the earlier era from the others.
  void restart_old_sink_before_spare() {
    const NodeList nodes{sink_, list_followers().front(), list_players(kSurface0)[0],
                         list_players(kSurface1)[0]};
    advance_time(200ms);
    kill_nodes(nodes);
    Host& old_host = cluster_->get_host(sink_);
    cluster_->propose_replacement(sink_);
    advance_until([&] { return &cluster_->get_host(sink_) != &old_host; }, 1s);
    kill_nodes({sink_});
    advance_time(500ms);

    isolate_nodes(nodes, 1s);
    cluster_->drop_announcements(1s);
    drop_messages({sink_}, nodes_, is_message<ClockReply>, 1s);
    start_nodes(exclude_nodes(nodes, {sink_}));
    old_host.start_process();
    advance_time(900ms);
    EXPECT_EQ(old_host.get_status().mute, MuteState::kAfterRestart);
    old_host.kill_process();
    advance_time(500ms);
    start_nodes({sink_});
    advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 3s);
    advance_time(500ms);
  }

  void restart_rig() {
    cut_power(nodes_);
    start_nodes(nodes_);
    advance_time(3s);
    ASSERT_EQ(get_status(sink_).mute, MuteState::kAfterRestart);
  }
};

TEST_F(ReplacedSinkMuteTest, SuccessorIsNotMuted) {
  restart_old_sink_before_spare();
  EXPECT_EQ(get_status(sink_).mute, MuteState::kOff);
}

TEST_F(ReplacedSinkMuteTest, SuccessorKeepsAnOperatorsMute) {
  ASSERT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  restart_old_sink_before_spare();
  EXPECT_EQ(get_status(sink_).mute, MuteState::kRequested);
}

TEST_F(ReplacedSinkMuteTest, SuccessorKeepsTheMuteOfItsOwnEra) {
  restart_rig();
  restart_old_sink_before_spare();
  EXPECT_EQ(get_status(sink_).mute, MuteState::kAfterRestart);
}

TEST_F(ReplacedSinkMuteTest, SuccessorKeepsTheRestoreOfItsOwnEra) {
  restart_rig();
  ASSERT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  restart_old_sink_before_spare();
  EXPECT_EQ(get_status(sink_).mute, MuteState::kOff);
}

TEST_F(ReplacedSinkMuteTest, ReplacementKeepsAMuteThatAnInheritedClockHasPresented) {
  const auto rebooted_nodes = exclude_nodes(nodes_, players_);
  cut_links(players_, rebooted_nodes, 1s);
  drop_messages({sink_}, voters_, is_message<ClockReply>, 1s);
  cut_power(rebooted_nodes);
  get_disk(sink_).replace_content({});
  start_nodes(rebooted_nodes);
  advance_time(900ms);
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  advance_time(200ms);
  start_nodes({sink_});
  advance_time(2s);
  ASSERT_TRUE(muted_);
  cluster_->propose_replacement(sink_);
  advance_time(3s);
  EXPECT_EQ(get_status(sink_).mute, MuteState::kAfterRestart);
}

}  // namespace
}  // namespace cuelock::sim
