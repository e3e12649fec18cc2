// Elections and retransmissions on links and hosts that the measured timers do not predict.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

/// The parameter is the number of voters.
class ElectionStressTest : public Scenario, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_cluster(make_rig(GetParam(), 2), kSlowNetwork);
    advance_time(3s);
    first_term_ = get_status(get_leader()).term;
  }

  /// Sends a cue to `voter` every 10 ms.
  void stream_cues(NodeId voter, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      attempts_.push_back(&cluster_->submit_request(voter, make_cue()));
      advance_time(10ms);
    }
  }

  void expect_cues_in_order() {
    LogIndex last_index;
    for (const auto* attempt : std::exchange(attempts_, {})) {
      const auto reply = wait_for_reply(*attempt);
      ASSERT_THAT(reply, is_acknowledged());
      ASSERT_LT(std::exchange(last_index, reply.log_index), reply.log_index);
    }
  }

  [[nodiscard]] std::int64_t count_elections() const {
    return get_status(get_leader()).term - first_term_;
  }

 private:
  std::vector<const Attempt*> attempts_;
  Term first_term_;
};

TEST_P(ElectionStressTest, LeaderIsStableOnceTheRoundTripExceedsTheElectionTimeout) {
  cluster_->get_network().add_fault(voters_, voters_, {.fixed_delay = 20ms});
  advance_time(2s);
  const auto election_count = count_elections();
  stream_cues(list_followers().front(), 2s);
  expect_cues_in_order();
  EXPECT_EQ(count_elections(), election_count);
}

TEST_P(ElectionStressTest, CuesKeepTheirOrderWhileTheLeadersLinksFlap) {
  const auto voter = list_followers().front();
  auto& random = cluster_->get_random();
  for (int index = 0; index < 60; ++index) {
    advance_until([&] { return cluster_->find_leader().has_value(); }, 100ms);
    const NodeList leader{get_leader()};
    const auto others = exclude_nodes(voters_, leader);
    drop_messages(index % 2 == 0 ? leader : others, index % 2 == 0 ? others : leader, {},
                  random.draw_duration(3ms, 40ms));
    stream_cues(voter, 70ms);
  }
  expect_cues_in_order();
}

TEST_P(ElectionStressTest, BareMajorityWorksThroughLossAndReordering) {
  const auto followers = list_followers();
  cut_power({followers.begin(), followers.begin() + (GetParam() / 2)});
  cluster_->get_network().add_fault(
      voters_, voters_,
      {.loss_percent = 10, .duplicate_percent = 10, .delay_percent = 20, .max_delay = 10ms}, 5s);
  stream_cues(followers.back(), 5s);
  expect_cues_in_order();
}

TEST_P(ElectionStressTest, SlowDisksElectASuccessor) {
  const auto voter = list_followers().back();
  for (const auto node : voters_) get_disk(node).delay_syncs(30ms, 45ms, 3s);
  stream_cues(voter, 300ms);
  EXPECT_EQ(count_elections(), 0);
  cut_power({get_leader()});
  stream_cues(voter, 500ms);
  expect_cues_in_order();
  // A vote can wait for two syncs, which outlasts the first timeout but not the doubled one.
  EXPECT_LE(count_elections(), 2);
}

TEST_P(ElectionStressTest, FollowerThatOnlySendsDoesNotDeposeTheLeader) {
  const auto followers = list_followers();
  drop_messages(voters_, {followers.front()}, {});
  stream_cues(followers.back(), 2s);
  expect_cues_in_order();
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(ElectionStressTest, StallOfEveryFollowerCausesNoElection) {
  for (auto duration = 5ms; duration < 120ms; duration += 5ms) {
    for (const auto voter : list_followers()) cluster_->get_host(voter).pause_process(duration);
    stream_cues(get_leader(), 200ms);
  }
  expect_cues_in_order();
  EXPECT_EQ(count_elections(), 0);
}

TEST_P(ElectionStressTest, CuesKeepTheirOrderIfTheSuccessorsFirstReportIsLate) {
  const auto voter = list_followers().back();
  for (auto duration = 20ms; duration < 70ms; duration += 5ms) {
    const auto leader = get_leader();
    drop_messages({sink_}, voters_, is_message<ReleaseReport>, duration);
    cluster_->get_host(leader).pause_process(100ms);
    stream_cues(voter, 300ms);
  }
  expect_cues_in_order();
}

INSTANTIATE_TEST_SUITE_P(Voters, ElectionStressTest, testing::Values(3, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cuelock::sim
