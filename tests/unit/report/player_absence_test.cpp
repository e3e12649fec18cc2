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

TEST(VoterFailureTest, ListsFailedVotersAndALostQuorumButNoElection) {
  const Rig rig = fixtures::make_rig(3, 1);
  ShowEventCollector collector;
  ShowFrame frame;
  const std::vector<std::pair<int, std::optional<std::uint8_t>>> intervals{
      {100, std::nullopt}, {10, 0b111}, {2, 0}, {120, 0b110}, {10, 0b111}, {60, 0b011}, {90, 0}};
  for (const auto& [tick_count, voters] : intervals) {
    for (int index = 0; index < tick_count; ++index, ++frame)
      collector.add_tick({.tick = frame, .healthy_voters = voters}, rig);
  }
  std::vector<std::string> lines;
  for (const ShowEvent& event : collector.list_events({}, rig))
    lines.push_back(fmt::format("{} {}", event.frame.value, event.description));
  EXPECT_THAT(lines,
              testing::ElementsAre(
                  "112 voter-0 down, unreachable or behind for 2.0 s",
                  "242 voter-2 down, unreachable or behind until the end",
                  "302 no new cue could run until the end: too few voters were up or reachable"));
}

}  // namespace
}  // namespace cuelock::report
