#include "verify/checks/defect_counter.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace cuelock::verify {
namespace {

constexpr std::size_t kSurfaceCount = 3;

struct SampleTick {
  SurfaceSet presented;
  bool late = false;
  bool is_blank_exempt = false;
};

SampleTick draw_tick() {
  SampleTick tick{.late = *rc::gen::element(true, false, false),
                  .is_blank_exempt = *rc::gen::element(true, false, false)};
  for (SurfaceId surface; surface.value < kSurfaceCount; ++surface) {
    if (*rc::gen::element(true, true, false)) tick.presented.insert(surface);
  }
  return tick;
}

DefectCounts count_by_definition(const std::vector<SampleTick>& ticks,
                                 const SurfaceSet& dark_surfaces) {
  DefectCounts counts;
  for (std::size_t index = 0; index < ticks.size(); ++index) {
    SurfaceSet before;
    SurfaceSet after;
    for (std::size_t other = 0; other < ticks.size(); ++other) {
      SurfaceSet& side = other < index ? before : after;
      side = side | ticks[other].presented;
    }
    if (!after.empty()) after = after | dark_surfaces;
    const SampleTick& tick = ticks[index];
    const bool blank = !tick.is_blank_exempt && !((before & after) - tick.presented).empty();
    if (blank) ++counts.blank;
    if (tick.late) ++counts.late;
    if (blank || tick.late) ++counts.any;
  }
  return counts;
}

TEST(DefectCounter, MatchesACountOverStoredTicks) {
  EXPECT_TRUE(rc::check([] {
    DefectCounter counter(kSurfaceCount);
    std::vector<SampleTick> ticks;
    while (ticks.size() < 40) {
      const SampleTick& tick = ticks.emplace_back(draw_tick());
      counter.add_tick({.late = tick.late}, tick.presented, tick.is_blank_exempt);
      for (const SurfaceSet& dark_surfaces : {SurfaceSet(), draw_tick().presented}) {
        RC_ASSERT(counter.get_counts(dark_surfaces) == count_by_definition(ticks, dark_surfaces));
      }
    }
  }));
}

}  // namespace
}  // namespace cuelock::verify
