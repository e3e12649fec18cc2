#include "model/log.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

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

RC_GTEST_PROP(Log, SpillingChangesNoEntry, ()) {
  MemoryPageStore store(*rc::gen::inRange(1, 400));
  Log spilling(store, *rc::gen::inRange(0, 8));
  Log expected;
  for (int term = 1; term <= 12; ++term) {
    const auto base = expected.get_base().index;
    const auto kept =
        expected.get_last_index() - *rc::gen::inRange(0L, expected.get_last_index() - base + 1);
    LogSlice slice{expected.get_position(kept)};
    for (const auto& payload : *rc::gen::arbitrary<std::vector<std::string>>()) {
      slice.entries.push_back(
          {Term(term), payload.size() % 2 == 0, SharedBytes(payload), ShowFrame(payload.size())});
    }
    const bool resets = *rc::gen::inRange(0, 8) == 1;
    for (Log* log : {&expected, &spilling}) {
      if (resets) log->reset_base(slice.previous);
      log->merge_slice(slice);
    }
    RC_ASSERT(spilling.get_last_position() == expected.get_last_position());
    for (auto index = expected.get_base().index + 1; index <= expected.get_last_index(); ++index) {
      const auto get_fields = [&](const Log& log) {
        const auto entry = log.get_entry(index);
        return std::tuple(entry.term, entry.timed, entry.payload, entry.cue_frame);
      };
      RC_ASSERT(get_fields(spilling) == get_fields(expected));
    }
  }
}

TEST(Log, PositionsAndPrefetchedEntriesNeedNoDiskRead) {
  MemoryPageStore store;
  Log log(store, 10);
  log.merge_slice(make_log(std::vector(10'000, 1), 100).copy_slice({}, LogIndex(10'000)));
  ASSERT_GT(store.pages.size(), 3000);
  EXPECT_TRUE(log.contains(make_position(1, 500)));
  EXPECT_EQ(log.prefetch_entries(LogIndex(9990)), LogIndex(10'000));

  LogIndex after(5);
  EXPECT_EQ(log.prefetch_entries(after), after);
  while (after < log.get_last_index()) {
    const auto last = log.prefetch_entries(after);
    ASSERT_GE(last, log.copy_batch(after, log.get_last_index()).back().get_last_index());
    ASSERT_LT(last - after, 4000);
    after = log.copy_slice(after, last).get_last_index();
  }
  EXPECT_EQ(store.blocking_read_count, 0);
}

}  // namespace
}  // namespace cuelock::fixtures
