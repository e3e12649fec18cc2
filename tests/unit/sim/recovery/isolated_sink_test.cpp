// A sink that starts without the nodes that know the current clock or mute.

#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using IsolatedSinkTest = ShowScenario;

TEST_F(IsolatedSinkTest, RestartWithOneVoterInheritsTheClock) {
  const NodeList nodes{sink_, voters_[0], players_[0]};
  kill_nodes(nodes);
  isolate_nodes(nodes, 2s);
  const auto tick = last_tick_;
  start_nodes(nodes);
  advance_time(3s);
  EXPECT_FALSE(muted_);
  EXPECT_NEAR(last_tick_ - tick, 180, 2);
}

TEST_F(IsolatedSinkTest, OneVoterAndOneRebootedPlayerPerSurfaceSufficeAfterARestartOfTheRig) {
  kill_nodes(nodes_);
  cut_power(players_);
  start_nodes({sink_, voters_[0], list_players(kSurface0)[0], list_players(kSurface1)[0]});
  advance_time(3s);
  EXPECT_TRUE(get_surface_status(kSurface0).on_air);
  EXPECT_TRUE(get_surface_status(kSurface1).on_air);
}

class KnownBugIsolatedSinkTest : public ShowScenario {
 protected:
  void TearDown() override {}

  static void expect_known_bug(bool is_promise_kept, const std::string& journal_path) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promise_kept) << journal_path, journal_path);
  }

  /// Restarts the sink, a voter and half of the players, which reach no other node for 3 s.
  void restart_half_of_rig() {
    const NodeList nodes{sink_, voters_[0], list_players(kSurface0)[0], list_players(kSurface1)[0]};
    kill_nodes(nodes);
    isolate_nodes(nodes, 3s);
    start_nodes(nodes);
  }
};

TEST_F(KnownBugIsolatedSinkTest, RestartWithHalfOfTheRigInheritsTheClock) {
  restart_half_of_rig();
  advance_time(4s);
  ASSERT_TRUE(get_status(sink_).presenting);
  expect_known_bug(!muted_, "journal/bugs/isolated-sink-starts-era.md");
}

TEST_F(KnownBugIsolatedSinkTest, EraOnADiskThatWasUnreadableDoesNotReplaceTheRunningOne) {
  drop_messages({sink_}, nodes_, is_message<ClockReply>, 3s);
  restart_half_of_rig();
  advance_time(1s);
  ASSERT_EQ(get_status(sink_).mute, MuteState::kAfterRestart);
  kill_nodes({sink_});
  advance_time(3s);
  get_disk(sink_).fail_reads(0, 2s);
  start_nodes({sink_});
  advance_time(2s);
  ASSERT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  const auto count_eras = [&] {
    return simulation_->get_coverage().event_counts.at("clock_era_started");
  };
  ASSERT_EQ(count_eras(), 2);
  kill_nodes({sink_});
  start_nodes({sink_});
  advance_time(1s);
  ASSERT_TRUE(get_status(sink_).presenting);
  expect_known_bug(count_eras() == 2, "journal/bugs/unread-disk-keeps-lost-era.md");
}

TEST_F(KnownBugIsolatedSinkTest, MuteSurvivesTheSinksDiskWhileItsOnlyVoterIsDown) {
  const auto other_voters = exclude_nodes(voters_, {voters_[0]});
  kill_nodes(other_voters);
  ASSERT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  kill_nodes({voters_[0]});
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  start_nodes(exclude_nodes(nodes_, {voters_[0]}));
  advance_until([&] { return get_status(sink_).show_frame.has_value(); }, 1s);
  expect_known_bug(get_status(sink_).mute != MuteState::kOff,
                   "journal/bugs/mute-lost-with-its-two-copies.md");
}

}  // namespace
}  // namespace cuelock::sim
