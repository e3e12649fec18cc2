#include "timeline/layer.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

using enum ActionType;

struct LayerTest : testing::Test {
  Layer layer;

  void run_action(const Action& action, int frame) {
    apply_action(layer, action, ShowFrame(frame), {.frame_counts = {100}});
  }
  [[nodiscard]] std::int64_t get_media_frame(int frame) const {
    return get_position(layer, ShowFrame(frame)).frame;
  }
};

TEST_F(LayerTest, HoldsTheLastFrameOrLoops) {
  run_action({.position_frames = 98}, 100);
  EXPECT_EQ(get_media_frame(105), 99);
  run_action({.loop = true, .position_frames = 98}, 100);
  EXPECT_EQ(get_media_frame(105), 3);
}

TEST_F(LayerTest, SeekKeepsAPausedLayerPaused) {
  run_action({}, 0);
  run_action({.type = kPause}, 5);
  EXPECT_EQ(get_media_frame(9), 5);
  run_action({.type = kSeek, .position_frames = 40}, 10);
  run_action({.type = kResume}, 20);
  EXPECT_EQ(get_media_frame(20), 40);
  EXPECT_EQ(get_media_frame(21), 41);
}

TEST_F(LayerTest, FadeStartsFromTheCurrentOpacity) {
  run_action({}, 0);
  run_action({.type = kFade, .opacity = 0, .duration_frames = 10}, 0);
  run_action({.type = kFade, .opacity = 32772, .duration_frames = 4}, 5);
  EXPECT_EQ(get_opacity(layer, ShowFrame(5)), 32768);
  EXPECT_EQ(get_opacity(layer, ShowFrame(6)), 32769);
  EXPECT_EQ(get_opacity(layer, ShowFrame(50)), 32772);
}

TEST_F(LayerTest, MediaSwitchKeepsThePositionOrEmptiesTheLayer) {
  run_action({.loop = true}, 0);
  switch_media(layer, ShowFrame(130), {.frame_counts = {200}});
  EXPECT_EQ(get_media_frame(230), 130);
  switch_media(layer, ShowFrame(230), {.frame_counts = {0}});
  run_action({.asset = AssetId(1)}, 230);
  EXPECT_EQ(get_opacity(layer, ShowFrame(230)), 0);
}

}  // namespace
}  // namespace cuelock
