#include <gmock/gmock.h>

#include "report/show_events.h"
#include "support/core_fixtures.h"

namespace cuelock::report {
namespace {

TEST(PlayerAbsenceTest, ListsAFailedStandbyButNoShortLossOrSinkOutage) {
  const Rig rig = fixtures::make_rig(1, 1);
  ShowEventCollector collector;
  ShowFrame frame;
  const auto add_ticks = [&](int count, bool has_standby) {
    for (; count > 0; --count, ++frame) {
      ClosedTick tick{.tick = frame};
      for (std::size_t slot = 0; slot < (has_standby ? 2 : 1); ++slot) {
        auto& record = tick.records.emplace_back();
        record.player = rig.get_player(SurfaceId(0), slot);
        record.verdict = slot == 0 ? Verdict::kPresented : Verdict::kStandby;
      }
      collector.add_tick(tick, rig);
    }
  };
  add_ticks(10, true);
  add_ticks(120, false);
  add_ticks(10, true);
  add_ticks(30, false);
  frame = frame + 600;
  add_ticks(10, true);
  add_ticks(90, false);
  std::vector<std::string> lines;
  for (const ShowEvent& event : collector.list_events({}, rig))
    lines.push_back(fmt::format("{} {}", event.frame.value, event.description));
  EXPECT_THAT(lines,
              testing::ElementsAre("10 player surface-0-b down or unreachable for 2.0 s",
                                   "780 player surface-0-b down or unreachable until the end"));
}

}  // namespace
}  // namespace cuelock::report
