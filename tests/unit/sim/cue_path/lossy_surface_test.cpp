// Players that lose 70% of their packets in each direction.

#include "sim/open_loop_load.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class LossySurfaceTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(5, 8), kSlowNetwork); }

  /// Sends 200 cues per second to the surfaces other than `excluded_surfaces`.
  LoadResult run_stream(const NodeList& lossy_players, const SurfaceSet& excluded_surfaces) {
    constexpr Duration kDuration = 2s;
    cluster_->get_network().add_fault(nodes_, lossy_players, {.loss_percent = 70}, kDuration);
    cluster_->get_network().add_fault(lossy_players, nodes_, {.loss_percent = 70}, kDuration);
    load_.emplace(*cluster_, kDuration, 1, excluded_surfaces).add_stream(200);
    return load_->run_load();
  }

  std::optional<OpenLoopLoad> load_;
};

TEST_F(LossySurfaceTest, OtherSurfacesAreUnaffected) {
  const auto result = run_stream(list_players(kSurface1), {kSurface1});
  EXPECT_EQ(result.on_time_percent, 100);
  EXPECT_EQ(result.blank_count, 0);
  EXPECT_GT(blank_count_, 0) << "the fault did not affect surface 1";
}

TEST_F(LossySurfaceTest, StandbyReplacesALossyPlayerWithoutABlank) {
  const auto result = run_stream({get_on_air_player(kSurface1)}, {});
  EXPECT_EQ(result.on_time_percent, 100);
  EXPECT_EQ(result.takeover_count, 1);
  EXPECT_EQ(result.blank_count, 0);
}

}  // namespace
}  // namespace cuelock::sim
