#include "model/media_table.h"
#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

using PairStatusTest = PairScenario;

TEST_F(PairStatusTest, EverySinkReportsTheOutputsAndPlayersOfTheWholeRig) {
  start_pair(PairNetwork::kLan, 6);
  advance_time(2 * kMediaReportInterval);
  for (const NodeId sink : sinks_) {
    const auto status = get_status(sink);
    EXPECT_THAT(status.outputs, testing::SizeIs(cluster_->get_rig().surfaces.size()));
    EXPECT_THAT(status.outputs, testing::Each(testing::Ne(std::nullopt)));
    EXPECT_EQ(status.players.size(), players_.size());
  }

  // The pairs must not keep each other's copies of its row fresh.
  kill_nodes({players_.front()});
  advance_time(10 * kMediaReportInterval);
  for (const NodeId sink : sinks_) EXPECT_EQ(get_status(sink).players.size(), players_.size() - 1);
}

TEST_F(PairStatusTest, OnlyTheArbiterHasNoClockError) {
  start_pair(PairNetwork::kSlow);
  EXPECT_EQ(get_status(get_arbiter()).clock_error, Duration());
  EXPECT_GT(get_status(get_witness()).clock_error, Duration());
}

}  // namespace
}  // namespace cuelock::sim
