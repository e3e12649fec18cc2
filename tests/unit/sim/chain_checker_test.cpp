#include "sim/checkers/chain_checker.h"

#include <gtest/gtest.h>

#include "sim/environment/observer.h"

namespace cuelock::sim {
namespace {

/// Cue 1 runs between the `first_offset` of a load's update and its frame. The load makes cues 2 to
/// 4 a chain with a trigger in that interval. Cues 2 and 4 were armed, and cue 3 was not.
class ChainCheckerTest : public testing::Test {
 protected:
  static Step make_step(const std::string& number, std::int64_t offset, ChainTrigger trigger) {
    return {.cue_number = number, .offset_frames = offset, .trigger = std::move(trigger)};
  }
  static ResolvedOperation make_anchor(AnchorType type, std::int64_t first_offset,
                                       std::vector<Step> steps) {
    return {.verb = TransportVerb::kAnchor,
            .list = "main",
            .anchor = Anchor{.type = type, .first_offset = first_offset, .has_whole_chains = true},
            .steps = std::move(steps)};
  }

  void SetUp() override {
    checker_.observe_operation(start_);
    checker_.observe_step("main", start_.steps[0]);
    checker_.observe_operation(update_);
  }
  void run_cues(std::initializer_list<std::size_t> numbers) {
    for (const auto number : numbers) checker_.observe_step("main", update_.steps.at(number - 2));
  }

  ResolvedOperation start_ =
      make_anchor(AnchorType::kStart, 0,
                  {make_step("1", 105, {"1", 105}), make_step("2", 200, {"2", 200}),
                   make_step("4", 210, {"4", 210})});
  ResolvedOperation update_ =
      make_anchor(AnchorType::kUpdate, 100,
                  {make_step("2", 110, {"2", 102}), make_step("3", 120, {"2", 102}),
                   make_step("4", 130, {"2", 102}), make_step("5", 140, {"5", 140}),
                   make_step("6", 150, {"5", 140}), make_step("7", 160, {"7", 160})});
  ChainChecker checker_;
};

TEST_F(ChainCheckerTest, AcceptsOnlyTheArmedCuesOfAPassedTrigger) {
  EXPECT_NO_THROW(run_cues({2, 4, 5, 6, 7}));
}

TEST_F(ChainCheckerTest, RejectsAnUnarmedCueOfAPassedTrigger) {
  EXPECT_THROW(run_cues({2, 3}), Violation);
}

TEST_F(ChainCheckerTest, RejectsTheLossOfAnArmedCueOfAPassedTrigger) {
  EXPECT_THROW(run_cues({2, 5}), Violation);
}

TEST_F(ChainCheckerTest, RejectsTheLossOfACueOfALaterTrigger) {
  EXPECT_THROW(run_cues({2, 4, 5, 7}), Violation);
}

}  // namespace
}  // namespace cuelock::sim
