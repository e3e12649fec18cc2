// Players whose link or disk is slow or defective.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class SlowPlayerTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }

  /// Plays from the last frame of chunk `chunk_index`, and returns the blank ticks.
  std::int64_t count_blanks_of_immediate_cue(Duration load_time, std::int64_t chunk_index) {
    for (const auto player : players_)
      cluster_->get_host(player).get_media().delay_loads(load_time, load_time, 300ms);
    auto request = make_cue();
    std::get<Cue>(request.command).actions[0].position_frames = (16 * chunk_index) + 15;
    EXPECT_THAT(send_request(request), is_acknowledged());
    advance_time(301ms);
    return std::exchange(blank_count_, 0);
  }
};

TEST_F(SlowPlayerTest, SurfaceThatHoldsNothingDoesNotBlockARebootedSink) {
  drop_messages(nodes_, list_players(kSurface1), is_message<FeedUpdate>);
  cut_power({sink_});
  start_nodes({sink_});
  advance_time(500ms);
  EXPECT_TRUE(get_surface_status(kSurface0).on_air);
  EXPECT_TRUE(get_surface_status(kSurface1).dark);
  EXPECT_THAT(send_request(make_cue({{kSurface0}})), is_on_time());
}

TEST_F(SlowPlayerTest, ScheduledCueHasItsFirstFramesLoadedFromASlowDisk) {
  for (const auto player : players_)
    cluster_->get_host(player).get_media().delay_loads(100ms, 100ms, 3s);
  auto request = make_scheduled_cue(60);
  // The last frame of a chunk.
  std::get<Cue>(request.command).actions[0].position_frames = 15;
  EXPECT_THAT(send_request(request), is_on_time());
  advance_time(2s);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(SlowPlayerTest, ImmediateCueWaitsForItsFirstFramesFromASlowDisk) {
  for (std::int64_t step = 1; step <= 8; ++step)
    EXPECT_EQ(count_blanks_of_immediate_cue(step * 10ms, step * 4), 0) << step * 10 << " ms";
}

using KnownBugSlowPlayerTest = SlowPlayerTest;

TEST_F(KnownBugSlowPlayerTest, ImmediateCueNeverBlanksOnAVerySlowDisk) {
  const auto blank_count = count_blanks_of_immediate_cue(94ms, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(blank_count, 0)
                              << "journal/bugs/cold-media-blanks-cue-start.md",
                          "journal/bugs/cold-media-blanks-cue-start.md");
}

}  // namespace
}  // namespace cuelock::sim
