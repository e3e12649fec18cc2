#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using SynchronizationTest = Scenario;

// TearDown verifies the content of both surfaces on every tick.
TEST_F(SynchronizationTest, CuesAtATickEdgeStayInStepFor10000LoopsOf7Frames) {
  auto rig = make_rig(1, 2);
  rig.assets[0].frame_count = 7;
  start_cluster(rig);
  for (std::size_t layer = 0; layer < 5; ++layer) {
    const auto edge =
        rig.frame_rate.get_frame_start(last_tick_ + 3) - 100us + (static_cast<int>(layer) * 50us);
    advance_time(edge - cluster_->get_show_time(cluster_->get_time()));
    const Action play{.surfaces = {kSurface0, kSurface1}, .layer = layer, .loop = true};
    EXPECT_THAT(send_request(make_request(Cue{{play}})), is_on_time());
  }
  advance_time(70'000 * rig.frame_rate.get_period());
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(SynchronizationTest, PlayerWhoseClockIsOver100PpmFromTheSinksStaysInStep) {
  start_cluster(make_rig(1, 2));
  const auto get_drift = [&](NodeId player) {
    return std::abs(cluster_->get_host(player).get_drift_ppm() -
                    cluster_->get_host(sink_).get_drift_ppm());
  };
  const auto player = std::ranges::max(players_, {}, get_drift);
  ASSERT_GE(get_drift(player), 100);
  kill_nodes({cluster_->get_rig().get_partner(player)});
  advance_time(10min);  // Without correction, the error would be over 3 frames.
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(SynchronizationTest, OutputDelaySurvivesATakeover) {
  auto rig = make_rig(1, 2);
  rig.surfaces[0].output_delay_frames = 2;
  start_cluster(rig);
  kill_nodes({get_on_air_player(kSurface0)});
  for (int count = 0; count < 10; ++count) {
    advance_time(rig.frame_rate.get_period());
    EXPECT_EQ(get_status(sink_).outputs.at(0).value().show_frame, last_tick_ - 2);
    EXPECT_EQ(get_status(sink_).outputs.at(1).value().show_frame, last_tick_);
  }
}

}  // namespace
}  // namespace cuelock::sim
