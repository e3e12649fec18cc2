#include "sink/switcher.h"

#include <gmock/gmock.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

using testing::ElementsAre;
using enum Verdict;

struct SwitcherTest : testing::Test {
  struct Offer {
    std::size_t slot;
    int incarnation;
    int epoch;
    int frame_offset = 0;
    int cue_sequence = 0;
  };

  Rig rig = make_rig(3, 1);
  NodeContext context{rig, rig.get_first_sink()};
  OutputRegisters registers;
  Switcher switcher{context, registers};
  ShowFrame tick{10};

  std::vector<Verdict> run_tick(const std::vector<Offer>& offers, bool late = false) {
    ++tick;
    for (const auto& offer : offers) {
      switcher.receive_record(
          {rig.get_player(SurfaceId(0), offer.slot), Incarnation(offer.incarnation)},
          {tick + offer.frame_offset, Epoch(offer.epoch), offer.cue_sequence}, tick);
    }
    std::vector<Verdict> verdicts;
    for (const auto& row : switcher.close_tick(tick, {}, late)) verdicts.push_back(row.verdict);
    return verdicts;
  }
};

TEST_F(SwitcherTest, StandbyTakesOverInTheSameTickAndThePrimaryIsFenced) {
  EXPECT_THAT(run_tick({{1, 20, 2}, {0, 10, 1}}), ElementsAre(kStandby, kPresented));
  EXPECT_THAT(run_tick({{1, 20, 2}}), ElementsAre(kPresented));
  EXPECT_THAT(run_tick({{0, 10, 1}, {1, 20, 2}}), ElementsAre(kStaleEpoch, kPresented));
  EXPECT_EQ(take_messages<FenceUpdate>(context).at(0).fence, (Fence{Epoch(2), Incarnation(20)}));
  EXPECT_THAT(run_tick({{0, 10, 3}, {1, 20, 2}}), ElementsAre(kStandby, kPresented));
}

TEST_F(SwitcherTest, DrainBeforeTheFirstTickSurvivesTheFenceReset) {
  registers.merge_writes(
      std::array{RegisterWrite{rig.get_player(SurfaceId(0), 0), {}, MuteState::kRequested}});
  switcher.update_drains();
  switcher.reset_fences(Epoch(0));
  EXPECT_THAT(run_tick({{0, 10, 1}, {1, 20, 2}}), ElementsAre(testing::Ne(kPresented), kPresented));
}

TEST_F(SwitcherTest, EachEpochIsLeasedToOneIncarnation) {
  EXPECT_THAT(run_tick({{0, 10, 1}, {0, 11, 1}}), ElementsAre(kPresented, kNoLease));
  EXPECT_THAT(run_tick({{0, 11, 1}, {0, 11, 5}}), ElementsAre(kNoLease, kNoLease));
  EXPECT_THAT(run_tick({{0, 11, 3}}), ElementsAre(kPresented));
}

TEST_F(SwitcherTest, WrongOrLateRecordsLeaveTheSurfaceBlank) {
  EXPECT_THAT(run_tick({{0, 10, 1, -1}, {1, 20, 2, 0, 1}}), ElementsAre(kLate, kMismatch));
}

TEST_F(SwitcherTest, LateTicksDoNotMakeASurfaceDark) {
  for (int count = 0; count < 5; ++count) {
    run_tick({});
    run_tick({}, true);
  }
  EXPECT_TRUE(switcher.get_dark_surfaces().empty());
  run_tick({});
  EXPECT_FALSE(switcher.get_dark_surfaces().empty());
  run_tick({{0, 10, 1}});
  EXPECT_TRUE(switcher.get_dark_surfaces().empty());
}

}  // namespace
}  // namespace cuelock::fixtures
