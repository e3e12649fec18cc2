#include "timeline/surface_state.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

TEST(Layer, HoldsTheLastFrameOrLoops) {
  EXPECT_EQ(Layer({.position_frames = 8}, 10, ShowFrame(100)).get_position(ShowFrame(105)).frame,
            9);
  EXPECT_EQ(Layer({.loop = true, .position_frames = 8}, 10, ShowFrame(100))
                .get_position(ShowFrame(105))
                .frame,
            3);
}

TEST(Layer, SeekKeepsAPausedLayerPaused) {
  Layer layer({}, 100, ShowFrame(0));
  layer.apply_action({.type = ActionType::kPause}, ShowFrame(5));
  EXPECT_EQ(layer.get_position(ShowFrame(9)).frame, 5);
  layer.apply_action({.type = ActionType::kSeek, .position_frames = 40}, ShowFrame(10));
  layer.apply_action({.type = ActionType::kResume}, ShowFrame(20));
  EXPECT_EQ(layer.get_position(ShowFrame(20)).frame, 40);
  EXPECT_EQ(layer.get_position(ShowFrame(21)).frame, 41);
}

TEST(Layer, FadeStartsFromTheCurrentOpacity) {
  Layer layer({}, 100, ShowFrame(0));
  layer.apply_action({.type = ActionType::kFade, .opacity = 0, .duration_frames = 10},
                     ShowFrame(0));
  layer.apply_action({.type = ActionType::kFade, .opacity = 32772, .duration_frames = 4},
                     ShowFrame(5));
  EXPECT_EQ(layer.get_opacity(ShowFrame(5)), 32768);
  EXPECT_EQ(layer.get_opacity(ShowFrame(6)), 32769);
  EXPECT_EQ(layer.get_opacity(ShowFrame(50)), 32772);
}

}  // namespace
}  // namespace cuelock
