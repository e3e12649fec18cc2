#include "sink/release_rule.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

/// Entry 1 is the round's Reschedule. Entries 2 and 3 are cues for surface 0.
struct ReleaseRuleTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, rig.get_sink(), Incarnation(7)};
  Log log = make_log({1, 1, 1});
  std::vector<TimedRequest> unreleased{
      make_timed_request(make_position(1, 2), make_stamped_cue("a", 50)),
      make_timed_request(make_position(1, 3), make_stamped_cue("b", 10))};
  ReleaseRequest request{.sink_incarnation = Incarnation(7),
                         .reschedule_index = LogIndex(1),
                         .limit = make_position(1, 3)};
  PlayerTable players{context};
  SurfaceSet dark_surfaces;
  ShowTime now = rig.get_cutoff(ShowFrame(10)) - 1ns;

  void hold_entries(int surface, LogPosition held, bool ready = true) {
    const Origin origin{rig.get_player(SurfaceId(surface), 0), Incarnation(surface + 1)};
    players.observe_record(origin, ready);
    players.observe_report(origin, {.held = held});
  }
  void hold_everywhere() {
    hold_entries(0, request.limit);
    hold_entries(1, request.limit);
  }
  [[nodiscard]] std::int64_t find_release_index() const {
    return find_releasable_position({rig, context.incarnation, now, request, log, LogIndex(),
                                     unreleased, players, dark_surfaces})
        .value_or(LogPosition())
        .index.value;
  }
};

TEST_F(ReleaseRuleTest, StopsBeforeTheFirstEntryPastItsCutoff) {
  hold_everywhere();
  EXPECT_EQ(find_release_index(), 3);
  now += 1ns;
  EXPECT_EQ(find_release_index(), 2);
  request.reschedule_index = LogIndex(3);
  EXPECT_EQ(find_release_index(), 0);
}

TEST_F(ReleaseRuleTest, IgnoresARequestForAnotherIncarnation) {
  hold_everywhere();
  ++request.sink_incarnation;
  EXPECT_EQ(find_release_index(), 0);
}

TEST_F(ReleaseRuleTest, WaitsForAReadyPlayerOfAnUnaddressedSurfaceUnlessItIsDark) {
  hold_entries(0, request.limit);
  hold_entries(1, request.limit, false);
  EXPECT_EQ(find_release_index(), 0);
  dark_surfaces.insert(SurfaceId(1));
  EXPECT_EQ(find_release_index(), 3);
}

TEST_F(ReleaseRuleTest, AddressedDarkSurfaceMustHoldTheEntriesOfThisTerm) {
  hold_entries(0, make_position(2, 3));
  hold_entries(1, request.limit);
  dark_surfaces.insert(SurfaceId(0));
  EXPECT_EQ(find_release_index(), 1);
}

}  // namespace
}  // namespace cuelock::fixtures
