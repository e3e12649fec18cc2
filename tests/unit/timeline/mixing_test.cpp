#include <gtest/gtest.h>

#include <numeric>

#include "timeline/layer.h"
#include "wire/projection.h"

namespace cuelock {
namespace {

Layer play_clip(AssetId asset, ShowFrame frame, std::int64_t duration_frames) {
  Layer layer;
  apply_action(layer, {.asset = asset, .duration_frames = duration_frames}, frame,
               {.frame_counts = {600, 600}});
  return layer;
}

TEST(CrossfadeTest, OpacitiesAreComplementary) {
  Layer outgoing;
  fade_out_clip(play_clip(AssetId(0), ShowFrame(10), 0), outgoing, ShowFrame(100), 60);
  const auto incoming = play_clip(AssetId(1), ShowFrame(100), 60);
  for (ShowFrame frame(100); frame <= ShowFrame(160); ++frame) {
    EXPECT_EQ(get_opacity(incoming, frame) + get_opacity(outgoing, frame), kFullOpacity);
    EXPECT_EQ(get_position(outgoing, frame).frame, frame.value - 10);
  }
  EXPECT_EQ(get_opacity(incoming, ShowFrame(100)), 0);
  EXPECT_EQ(get_opacity(outgoing, ShowFrame(160)), 0);
}

TEST(CrossfadeTest, RepeatedFadeOutDoesNotEndLater) {
  Layer outgoing;
  fade_out_clip(play_clip(AssetId(1), ShowFrame(0), 0), outgoing, ShowFrame(100), 60);
  fade_out_clip({}, outgoing, ShowFrame(130), 60);
  EXPECT_EQ(outgoing.asset, AssetId(1));
  EXPECT_GT(get_opacity(outgoing, ShowFrame(159)), 0);
  EXPECT_EQ(get_opacity(outgoing, ShowFrame(160)), 0);
}

TEST(RegionTest, CropHasEveryPixelThatTheRegionTouches) {
  std::string frame(16, '\0');
  std::iota(frame.begin(), frame.end(), 'a');
  EXPECT_EQ(crop_frame(frame, make_region(1, 0, 1, 1, 2, 2)), "cdgh");
  EXPECT_EQ(crop_frame(frame, make_region(1, 2, 1, 1, 3, 3)), "jkno");
  EXPECT_EQ(crop_frame(frame, make_region(0, 0, 1, 1, 1, 1)), frame);
}

TEST(MixingProjectionTest, KeepsMastersDurationsAndRegions) {
  const SurfaceSet surfaces{SurfaceId(0)};
  const std::vector<Action> actions{
      {.type = ActionType::kLevel, .surfaces = surfaces, .layer = kMasterLayer, .opacity = 7},
      {.surfaces = surfaces, .layer = 15, .loop = true, .region = make_region(1, 1, 1, 1, 3, 2)},
      {.type = ActionType::kStop, .surfaces = surfaces, .layer = 3, .duration_frames = 90},
      {.type = ActionType::kLevel, .surfaces = surfaces, .layer = 15, .opacity = 9}};
  const auto bytes = project_actions(actions, SurfaceId(0));
  std::string_view payload = bytes;
  for (const auto& expected : actions) {
    auto action = take_projected_action(payload);
    action.surfaces = surfaces;
    EXPECT_EQ(action, expected);
  }
  EXPECT_TRUE(payload.empty());
}

}  // namespace
}  // namespace cuelock
