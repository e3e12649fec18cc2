#include "model/log.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

TEST(Log, MergeKeepsEntriesAfterAMatchingSlice) {
  auto log = make_log({1, 1, 2, 2});
  log.merge_slice(log.copy_slice(LogIndex(0), LogIndex(2)));
  EXPECT_EQ(log.get_last_position(), make_position(2, 4));
}

TEST(Log, MergeReplacesTheSuffixFromTheFirstConflict) {
  auto log = make_log({1, 1, 2, 2});
  log.merge_slice(make_log({1, 1, 3}).copy_slice(LogIndex(1), LogIndex(3)));
  EXPECT_EQ(log.get_last_position(), make_position(3, 3));
  EXPECT_TRUE(log.contains(make_position(1, 2)));
}

TEST(Log, BatchIsConsecutiveAndBounded) {
  const auto log = make_log(std::vector(1000, 1), 100);
  const auto batch = log.copy_batch(LogIndex(5), log.get_last_index());
  ASSERT_EQ(batch.size(), kMaxBatchDatagramCount);
  LogIndex expected_previous(5);
  for (const auto& slice : batch) {
    EXPECT_EQ(slice.previous.index, expected_previous);
    expected_previous = slice.get_last_index();
  }
}

TEST(Log, OversizedEntryTravelsAlone) {
  const auto batch = make_log({1, 1}, 100'000).copy_batch(LogIndex(0), LogIndex(2));
  ASSERT_EQ(batch.size(), 1);
  EXPECT_EQ(batch[0].entries.size(), 1);
}

}  // namespace
}  // namespace cuelock::fixtures
