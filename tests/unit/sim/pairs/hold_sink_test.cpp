// On a slow network only one sink of the arbiter's pair gets the holds between two records.

#include "clock/clock_follower.h"
#include "sim/open_loop_load.h"
#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

class HoldSinkTest : public PairScenario {
 protected:
  void SetUp() override {
    start_cluster(make_rig(5, 48, 4), kSlowNetwork, seed_);
    wait_until_settled();
    hold_sink_ = cluster_->get_rig().get_partner_sink(get_arbiter());
    pair_players_ = list_pair_players(cluster_->get_rig(), hold_sink_);
  }
  LoadResult run_load() {
    load_.emplace(*cluster_, 1s, seed_);
    load_->add_stream(200);
    load_->add_bursts(200, 250ms, 0ms);
    return load_->run_load();
  }
  void expect_cues_within_limit() {
    const auto result = run_load();
    EXPECT_EQ(result.blank_count + result.unacknowledged_count, 0);
    EXPECT_LE(result.max_latency, kMaxPairCueLatency);
  }

  std::int64_t seed_ = read_load_setting("CUELOCK_LOAD_SEED");
  std::optional<OpenLoopLoad> load_;
  NodeId hold_sink_;
  NodeList pair_players_;
};

TEST_F(HoldSinkTest, ArbiterGetsFewerReportsThanItsPartner) {
  const auto arbiter = get_arbiter();
  EXPECT_EQ(run_load().blank_count, 0);
  const auto count_reports = [&](NodeId sink) {
    return cluster_->get_network().get_queues().get_counts(sink).at(
        {Direction::kReceived, "PlayerReport"});
  };
  EXPECT_LT(count_reports(arbiter), count_reports(hold_sink_) * 3 / 4);
}

TEST_F(HoldSinkTest, CuesRunWhileItDoesNotHearThePlayers) {
  cluster_->get_network().add_fault(pair_players_, {hold_sink_}, kLinkDown);
  expect_cues_within_limit();
}

TEST_F(HoldSinkTest, CuesRunWhileThePlayersDoNotHearIt) {
  cluster_->get_network().add_fault({hold_sink_}, pair_players_, kLinkDown);
  expect_cues_within_limit();
}

TEST_F(HoldSinkTest, CuesRunWhileItIsCutOffFromOneSurface) {
  const auto player = pair_players_.front();
  cut_links({hold_sink_}, {player, cluster_->get_rig().get_partner(player)});
  expect_cues_within_limit();
}

}  // namespace
}  // namespace cuelock::sim
