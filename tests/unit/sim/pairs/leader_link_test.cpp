// Lasting failures of the leader's links: relayed followers, and a leader that resigns.

#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

class PairLeaderLinkTest : public PairScenario {
 protected:
  void SetUp() override {
    start_pair(PairNetwork::kSlow);
    leader_ = get_leader();
    term_ = get_status(leader_).term;
  }
  [[nodiscard]] std::int64_t count_elections() const {
    return get_status(get_leader()).term - term_;
  }
  void expect_cues_within_limit(Duration duration, const NodeList& excluded_nodes = {}) {
    start_load(duration, excluded_nodes);
    const auto load = finish_load();
    EXPECT_EQ(load.unacknowledged_count, 0);
    EXPECT_LE(load.max_latency, kMaxPairCueLatency);
  }

  NodeId leader_;
  Term term_;
};

TEST_F(PairLeaderLinkTest, FollowerAnswersCuesWhileItsLinkStaysDown) {
  cut_links({leader_}, {list_followers().front()});
  expect_cues_within_limit(3s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(PairLeaderLinkTest, FollowerAnswersCuesWhileItDoesNotHearTheLeader) {
  cluster_->get_network().add_fault({leader_}, {list_followers().front()}, kLinkDown);
  expect_cues_within_limit(1s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(PairLeaderLinkTest, FollowerAnswersCuesWhileTheLeaderDoesNotHearIt) {
  cluster_->get_network().add_fault({list_followers().front()}, {leader_}, kLinkDown);
  expect_cues_within_limit(1s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(PairLeaderLinkTest, RestartedFollowerIsReadmittedThroughTheRelay) {
  const auto follower = list_followers().front();
  cut_links({leader_}, {follower});
  cut_power({follower});
  start_nodes({follower});
  advance_time(1s);
  EXPECT_THAT(send_request(make_cue(), follower), is_on_time());
}

TEST_F(PairLeaderLinkTest, OldRelayedMessagesReachRestartedVoters) {
  const auto follower = list_followers().front();
  cut_links({leader_}, {follower}, 300ms);
  const auto is_relayed = [](const Message& message) {
    return std::holds_alternative<RelayedMessage>(message);
  };
  cluster_->get_network().add_fault(
      exclude_nodes(voters_, {leader_, follower}), voters_,
      {.duplicate_percent = 100, .max_delay = 2s, .filter = is_relayed}, 300ms);
  start_load(300ms);
  advance_time(300ms);
  discard_load();
  cut_power({leader_, follower});
  start_nodes({leader_, follower});
  advance_time(2s);
  EXPECT_THAT(send_request(make_cue(), follower), is_acknowledged());
}

TEST_F(PairLeaderLinkTest, LeadershipDoesNotReturnToARackThatKeepsLosingPackets) {
  const auto rack = list_rack(leader_);
  cluster_->get_network().add_two_way_fault(rack, exclude_nodes(nodes_, rack),
                                            {.loss_percent = 20});
  expect_cues_within_limit(8s, rack);
  EXPECT_NE(cluster_->get_rack(get_leader()), cluster_->get_rack(leader_));
  EXPECT_EQ(count_elections(), 1);
}

TEST_F(PairLeaderLinkTest, LossBetweenAllVotersCausesOneElection) {
  cluster_->get_network().add_fault(voters_, voters_, {.loss_percent = 2});
  expect_cues_within_limit(8s);
  EXPECT_LE(count_elections(), 1);
}

TEST_F(PairLeaderLinkTest, SteadyLossCausesNoSeriesOfElections) {
  cluster_->get_network().add_fault(voters_, voters_, {.loss_percent = 1});
  advance_time(20s);
  EXPECT_LE(count_elections(), 1);
}

TEST_F(PairLeaderLinkTest, StallsOfTheLeadersUplinkAreNoLoss) {
  for (Duration delay{}; delay < 1s; delay += 47ms) {
    cluster_->get_scheduler().schedule_task(delay, [this] {
      cluster_->get_network().add_fault({leader_}, voters_, {.clogged = true}, 8ms);
    });
  }
  expect_cues_within_limit(1s);
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(PairLeaderLinkTest, DeadFollowerCostsFewRelayedHeartbeats) {
  kill_silently({list_followers().front()}, 2s);
  const auto relayed_count = std::make_shared<std::int64_t>();
  drop_messages({leader_}, voters_, [=](const Message& message) {
    if (std::holds_alternative<RelayedMessage>(message)) ++*relayed_count;
    return false;
  });
  start_load(1s, exclude_nodes(voters_, {leader_}));
  advance_time(1s);
  EXPECT_LE(*relayed_count, 1s / 3ms);
  EXPECT_EQ(finish_load().unacknowledged_count, 0);
}

TEST_F(PairLeaderLinkTest, StallsOfTheVotersAreNoLoss) {
  for (Duration delay{}; delay < 1s; delay += 23ms) {
    cluster_->get_scheduler().schedule_task(delay, [this, delay] {
      for (const auto voter : delay % 2ms == 0ms ? list_followers() : NodeList{leader_})
        cluster_->get_host(voter).pause_process(6ms);
    });
  }
  expect_cues_within_limit(1s);
  EXPECT_EQ(count_elections(), 0);
}

}  // namespace
}  // namespace cuelock::sim
