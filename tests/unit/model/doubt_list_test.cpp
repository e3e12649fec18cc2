#include "model/doubt_list.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace cuelock {
namespace {

TEST(DoubtListTest, IsExactForAscendingFrames) {
  DoubtList doubts;
  for (const auto& [index, frame] : {std::pair(1, 10), {2, 10}, {3, 11}, {5, 12}})
    doubts.add_entry(LogIndex(index), ShowFrame(frame));
  EXPECT_EQ(doubts.find_first_frame(LogIndex(1)), ShowFrame(10));
  doubts.remove_through(LogIndex(2));
  EXPECT_EQ(doubts.find_first_frame(), ShowFrame(11));
  doubts.remove_after(LogIndex(3));
  EXPECT_EQ(doubts.find_first_frame(LogIndex(3)), std::nullopt);
}

TEST(DoubtListTest, NeverNamesALaterFrameThanAnEntryHas) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<ShowFrame> frames(1 + (random() % 30));
    DoubtList doubts;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      frames[index] = ShowFrame(index + (random() % (1 + (seed % 10))));
      doubts.add_entry(LogIndex(index + 1), frames[index]);
    }
    const auto last = 1 + (random() % frames.size());
    const auto first = random() % last;
    doubts.remove_after(LogIndex(last));
    doubts.remove_through(LogIndex(first));
    ASSERT_TRUE(doubts.find_first_frame()) << seed;
    EXPECT_LE(doubts.find_first_frame(),
              std::ranges::min(std::span(frames).subspan(first, last - first)))
        << seed;
    doubts.remove_through(LogIndex(last));
    EXPECT_EQ(doubts.find_first_frame(), std::nullopt) << seed;
  }
}

}  // namespace
}  // namespace cuelock
