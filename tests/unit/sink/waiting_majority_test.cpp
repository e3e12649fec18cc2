#include <gtest/gtest.h>

#include "sink/lost_release_detector.h"

namespace cuelock {
namespace {

TEST(WaitingMajorityTest, NeedsMostVotersToAskForHalfASecond) {
  const Rig rig{.voter_count = 3};
  NodeContext context{.rig = rig, .id = rig.get_first_sink()};
  LostReleaseDetector detector(context);
  const auto repeat_fetches = [&](std::size_t voter_count, Duration duration) {
    for (const auto end = context.now + duration; context.now < end; context.now += 25ms) {
      for (NodeId voter; voter.value < voter_count; ++voter) detector.observe_fetch(voter, {}, {});
    }
  };
  repeat_fetches(1, 2s);
  EXPECT_FALSE(detector.has_waiting_majority());
  repeat_fetches(2, 400ms);
  EXPECT_FALSE(detector.has_waiting_majority());
  repeat_fetches(2, 200ms);
  EXPECT_TRUE(detector.has_waiting_majority());
  repeat_fetches(0, 1s);
  EXPECT_FALSE(detector.has_waiting_majority());
}

}  // namespace
}  // namespace cuelock
