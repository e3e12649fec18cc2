#include "verify/reference/reference_layer.h"

#include <gtest/gtest.h>

namespace cuelock::verify {
namespace {

TEST(ReferenceLayer, OnlyAChangeOfPositionStartsARestoredClipEarly) {
  const MediaSwitch media{.frame_counts = {600}};
  ReferenceLayer layer;
  layer.restore_state({.frame_count = 600, .anchor_frame = ShowFrame(10), .anchor_position = 7},
                      ShowFrame(100), media);
  layer.execute_action({.type = ActionType::kFade}, ShowFrame(105), media);
  layer.execute_action({.type = ActionType::kLevel}, ShowFrame(106), media);
  layer.set_suspended(false, ShowFrame(107));
  EXPECT_EQ(layer.get_media_position(ShowFrame(110)), 7);
  EXPECT_EQ(layer.get_media_position(ShowFrame(111)), 8);
}

}  // namespace
}  // namespace cuelock::verify
