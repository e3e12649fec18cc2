#include "voter/pending_moves.h"

#include <gtest/gtest.h>

#include <random>

namespace cuelock {
namespace {

constexpr std::size_t kTestSurfaceCount = 4;

/// The same rules on a plain vector, in quadratic time.
void add_to_reference(std::vector<FaderMove>& moves, FaderMove move) {
  for (auto& other : moves) {
    if (other.action.layer != move.action.layer || other.group != move.group) continue;
    auto& older = other.time < move.time ? other.action : move.action;
    if (move.group.empty()) {
      older.surfaces = older.surfaces - (other.action.surfaces & move.action.surfaces);
    } else if (other.action.surfaces == move.action.surfaces || other.time == move.time) {
      older.surfaces = {};
    }
  }
  moves.push_back(std::move(move));
}

FaderMove draw_move(std::mt19937& generator, std::int64_t step) {
  const auto bitmap = static_cast<char>(1 + (generator() % 15));
  return {.action = {.type = ActionType::kLevel,
                     .surfaces = SurfaceSet::from_bitmap({&bitmap, 1}),
                     .layer = generator() % 2,
                     .opacity = step},
          .time = ShowTime(Duration(step + (generator() % 8))),
          .group = generator() % 4 == 0 ? "wall" : "",
          .receipt_time = LocalTime(Duration(step))};
}

ShowTime find_reference_time(const std::vector<FaderMove>& moves, const Action& action,
                             LocalTime limit) {
  auto time = ShowTime::min();
  for (const auto& move : moves) {
    if (move.receipt_time <= limit && move.action.layer == action.layer &&
        !(move.action.surfaces & action.surfaces).empty())
      time = std::max(time, move.time);
  }
  return time;
}

class PendingMovesTest : public testing::TestWithParam<unsigned> {};

TEST_P(PendingMovesTest, EqualsAPlainVector) {
  std::mt19937 generator(GetParam());
  PendingMoves pending(kTestSurfaceCount);
  std::vector<FaderMove> reference;
  for (std::int64_t step = 0; step < 2000; ++step) {
    auto move = draw_move(generator, step);
    const auto limit = move.receipt_time - 3ns;
    ASSERT_EQ(pending.find_last_time(move.action, limit),
              find_reference_time(reference, move.action, limit));
    if (step % 10 == 0) {
      const auto update = [&](FaderMove& other) {
        if (other.group.empty()) other.time = std::min(other.time, move.time - 4ns);
        if (other.action.opacity % 3 == 0) other.action.surfaces = {};
      };
      std::ranges::for_each(reference, update);
      pending.update_moves(update);
    } else {
      add_to_reference(reference, move);
      pending.resolve_conflicts(move);
      pending.insert_move(move);
    }
    std::erase_if(reference, [](const auto& other) { return other.action.surfaces.empty(); });
    std::ranges::stable_sort(reference, {}, &FaderMove::time);
    // The comparison compacts the moves.
    if (generator() % 16 != 0) continue;
    ASSERT_TRUE(std::ranges::equal(pending.get_moves(), reference, {}, &FaderMove::action,
                                   &FaderMove::action))
        << "step " << step;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PendingMovesTest, testing::Range(1U, 6U));

}  // namespace
}  // namespace cuelock
