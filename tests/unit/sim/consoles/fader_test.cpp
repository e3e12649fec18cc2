// Fader moves under faults, and the state that a start of a performance resets.

#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class FaderTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(1));
    ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
    follower_ = list_followers().front();
  }

  static Action make_level(std::int64_t level) {
    return {.type = ActionType::kLevel, .surfaces = {kSurface0}, .opacity = level};
  }
  /// Returns when `voter` has accepted the move.
  void move_fader(NodeId voter, std::int64_t level) {
    const auto& attempt = cluster_->submit_level(voter, make_level(level), true);
    advance_until([&] { return attempt.is_accepted; }, 50ms);
  }
  void expect_final_level(std::int64_t level) {
    advance_time(kRecoveryTimeout);
    EXPECT_EQ(compute_playback().opacities[0], level);
    EXPECT_EQ(get_show_status().levels,
              std::vector(level < kFullOpacity ? 1 : 0, make_level(level)));
  }

  NodeId follower_;
};

TEST_F(FaderTest, MoveOutlastsALongPartition) {
  isolate_nodes({follower_}, 10s);
  move_fader(follower_, 7);
  advance_time(10s);
  expect_final_level(7);
}

TEST_F(FaderTest, MoveOutlastsALongPause) {
  cluster_->get_host(follower_).pause_process(3s);
  cluster_->submit_level(follower_, make_level(7));
  advance_time(3s);
  expect_final_level(7);
}

TEST_F(FaderTest, AnotherVoterLogsTheAcceptedMoveOfAFailedOne) {
  drop_messages({follower_}, voters_, is_message<ForwardedRequests>);
  move_fader(follower_, 7);
  cut_power({follower_});
  expect_final_level(7);
}

TEST_F(FaderTest, IsolatedVoterKeepsAnAcceptedMoveThroughAPowerLoss) {
  isolate_nodes({follower_}, 200ms);
  move_fader(follower_, 7);
  cut_power({follower_});
  start_nodes({follower_});
  expect_final_level(7);
}

TEST_F(FaderTest, DelayedMoveReplacesNoLaterLevel) {
  isolate_nodes({follower_}, 500ms);
  move_fader(follower_, 1);
  move_fader(get_leader(), 2);
  expect_final_level(2);
  isolate_nodes({follower_}, 500ms);
  move_fader(follower_, 3);
  send_action(make_level(4));
  expect_final_level(4);
  isolate_nodes({follower_}, 500ms);
  move_fader(follower_, 5);
  send_transport(TransportVerb::kStartPerformance);
  expect_final_level(kFullOpacity);
}

TEST_F(FaderTest, MovesDirectlyBeforeAndAfterAStartKeepTheirOrder) {
  move_fader(follower_, 1);
  move_fader(follower_, 2);
  send_request(make_transport(TransportVerb::kStartPerformance));
  expect_final_level(kFullOpacity);
  send_request(make_transport(TransportVerb::kStartPerformance));
  move_fader(follower_, 3);
  expect_final_level(3);
}

TEST_F(FaderTest, MoveAndLevelActionKeepTheirOrderWithoutWaitingForAReply) {
  for (const auto gap : {0us, 20us, 1000us}) {
    cluster_->submit_request(follower_, make_request(Cue{{make_level(1)}}));
    advance_time(gap);
    cluster_->submit_level(follower_, make_level(2));
    expect_final_level(2);
    for (const auto level : {3, 4}) cluster_->submit_level(follower_, make_level(level));
    advance_time(gap);
    cluster_->submit_request(follower_, make_request(Cue{{make_level(5)}}));
    expect_final_level(5);
  }
}

TEST_F(FaderTest, MoveThatIsPendingAtAStallReplacesNoLaterLevel) {
  move_fader(follower_, 1);
  move_fader(follower_, 2);
  cluster_->get_host(follower_).pause_process(3s);
  advance_time(500ms);
  EXPECT_THAT(send_action(make_level(3)), is_acknowledged());
  advance_time(3s);
  expect_final_level(3);
}

/// Every process restarts, so a new era starts at the last tick before the outage.
class FaderRestartTest : public FaderTest {
 protected:
  void restart_voters_only() {
    kill_nodes(nodes_);
    start_nodes(voters_);
    advance_time(10ms);
  }
  void end_outage() {
    advance_time(500ms);
    start_nodes(nodes_);
  }
};

TEST_F(FaderRestartTest, MoveDuringTheOutageReplacesAnEarlierLevel) {
  move_fader(follower_, 1);
  advance_time(5ms);
  restart_voters_only();
  cluster_->submit_level(follower_, make_level(2));
  end_outage();
  expect_final_level(2);
}

TEST_F(FaderRestartTest, MovesDuringTheOutageKeepTheirOrderBetweenVoters) {
  restart_voters_only();
  for (const auto voter : voters_) {
    cluster_->submit_level(voter, make_level(1 + voter.value));
    advance_time(1ms);
  }
  end_outage();
  expect_final_level(std::ssize(voters_));
}

TEST_F(FaderRestartTest, MovesDuringAPowerLossKeepTheirOrderDespiteTheWallClocks) {
  cut_power(nodes_);
  cluster_->get_host(voters_.front()).step_wall_clock(2s);
  cluster_->get_host(voters_.back()).step_wall_clock(-2s);
  start_nodes(voters_);
  for (const auto voter : {voters_.front(), voters_.back()}) {
    advance_time(10ms);
    cluster_->submit_level(voter, make_level(1 + voter.value));
  }
  end_outage();
  expect_final_level(std::ssize(voters_));
}

TEST_F(FaderRestartTest, MoveOfAVoterThatGetsTheTimeLateReplacesNoLaterLevel) {
  restart_voters_only();
  advance_time(300ms);
  cluster_->submit_level(follower_, make_level(1));
  drop_messages(nodes_, {follower_}, is_message<ClockReply>, 700ms);
  start_nodes(nodes_);
  advance_until([&] { return muted_; }, 500ms);
  move_fader(exclude_nodes(voters_, {follower_}).front(), 2);
  expect_final_level(2);
}

TEST_F(FaderRestartTest, StoredMoveReplacesAnEarlierLevel) {
  move_fader(follower_, 1);
  advance_time(50ms);
  isolate_nodes({follower_}, 100ms);
  move_fader(follower_, 2);
  restart_voters_only();
  end_outage();
  expect_final_level(2);
}

TEST_F(FaderRestartTest, MoveReplacesALevelThatWasLoggedAfterTheLastTick) {
  std::int64_t level = 0;
  for (const auto delay : {30ms, 200ms}) {
    for (const bool is_stored : {false, true}) {
      kill_nodes({sink_});
      advance_time(delay);
      move_fader(follower_, ++level);
      advance_time(20ms);
      isolate_nodes({follower_}, 50ms);
      if (is_stored) move_fader(follower_, ++level);
      restart_voters_only();
      if (!is_stored) cluster_->submit_level(follower_, make_level(++level));
      end_outage();
      expect_final_level(level);
    }
  }
}

TEST_F(FaderRestartTest, MoveOfAnIsolatedVoterReplacesALevelThatWasLoggedAfterTheLastTick) {
  static constexpr auto kJournalPath = "journal/bugs/outage-reorders-fader-moves.md";
  const auto leader = get_leader();
  isolate_nodes({follower_}, 1600ms);
  kill_nodes({sink_});
  advance_time(200ms);
  move_fader(leader, 1);
  advance_time(20ms);
  restart_voters_only();
  cluster_->submit_level(follower_, make_level(2));
  end_outage();
  advance_time(2s + kRecoveryTimeout);
  ASSERT_THAT(compute_playback().opacities[0], testing::AnyOf(1, 2));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(compute_playback().opacities[0], 2) << kJournalPath,
                          kJournalPath);
  move_fader(follower_, 3);
  expect_final_level(3);
}

TEST_F(FaderRestartTest, StoredMoveDoesNotReturnAfterASecondRestart) {
  kill_nodes({sink_});
  isolate_nodes({follower_}, 300ms);
  advance_time(200ms);
  move_fader(follower_, 1);
  restart_voters_only();
  cluster_->submit_level(follower_, make_level(2));
  start_nodes(nodes_);
  advance_time(700ms);
  ASSERT_EQ(compute_playback().opacities[0], 2);
  kill_nodes({follower_});
  start_nodes({follower_});
  expect_final_level(2);
}

TEST_F(FaderRestartTest, MoveFromLongBeforeTheOutageReplacesNoLaterLevel) {
  kill_nodes({follower_});
  isolate_nodes({follower_}, 5s);
  start_nodes({follower_});
  cluster_->submit_level(follower_, make_level(1));
  advance_time(3s);
  EXPECT_THAT(send_action(make_level(2)), is_acknowledged());
  kill_nodes(exclude_nodes(nodes_, {follower_}));
  end_outage();
  advance_time(2s);
  expect_final_level(2);
}

TEST_F(FaderTest, PerformanceStartsWithFullLevelsAnArmedChaseAndNoPause) {
  using enum TransportVerb;
  for (const auto verb : {kPanic, kSetPlayhead, kGo, kPause, kGo}) send_transport(verb);
  move_fader(follower_, 0);
  advance_time(100ms);
  cut_power(nodes_);
  start_nodes(nodes_);
  expect_final_level(0);
  ASSERT_TRUE(get_show_status().refused_go);
  const auto position = compute_playback().positions[0];
  kill_nodes(list_players(kSurface1));
  advance_time(300ms);
  EXPECT_THAT(send_transport(kStartPerformance), is_acknowledged());
  expect_final_level(kFullOpacity);
  EXPECT_GT(compute_playback().positions[0], position);
  EXPECT_TRUE(get_show_status().chase_armed);
  EXPECT_FALSE(get_show_status().paused);
  EXPECT_FALSE(get_show_status().refused_go);
}

/// 1,280 faders, which is more than one cue takes.
class ManyFadersTest : public Scenario {
 protected:
  static constexpr std::size_t kSurfaceCount = 80;

  void SetUp() override { start_cluster(make_rig(3, kSurfaceCount)); }

  void move_faders(NodeId voter, std::int64_t level) {
    for (std::size_t index = 0; index < kSurfaceCount * kLayerCount; ++index) {
      cluster_->submit_level(voter, {.type = ActionType::kLevel,
                                     .surfaces = {SurfaceId(index / kLayerCount)},
                                     .layer = index % kLayerCount,
                                     .opacity = level});
    }
  }
};

TEST_F(ManyFadersTest, EveryFaderIsLoggedWhileAllKeepMoving) {
  for (std::int64_t level = 1; level <= 8; ++level) {
    move_faders(list_followers().front(), level);
    advance_time(10ms);
  }
  std::size_t logged_count = 0;
  const auto status = get_status(get_leader());
  for (const auto& action : status.show.value().levels)
    logged_count += action.surfaces.to_vector().size();
  EXPECT_EQ(logged_count, kSurfaceCount * kLayerCount);
}

TEST_F(FaderTest, CopyOmitsTheMovesThatAMajorityHas) {
  drop_messages({follower_}, voters_, is_message<ForwardedRequests>, 100ms);
  move_fader(follower_, 7);
  const auto max_move_count = std::make_shared<std::size_t>();
  drop_messages({follower_}, voters_, [=](const Message& message) {
    if (const auto* copy = std::get_if<LevelCopy>(&message))
      *max_move_count = std::max(*max_move_count, copy->moves.actions.size());
    return false;
  });
  const auto& attempt = cluster_->submit_level(
      follower_, {.type = ActionType::kLevel, .surfaces = {kSurface1}, .opacity = 9}, true);
  advance_until([&] { return attempt.is_accepted; }, 10ms);
  EXPECT_EQ(*max_move_count, 1);
  cut_power({follower_});
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(get_show_status().levels.size(), 2);
}

}  // namespace
}  // namespace cuelock::sim
