#include "storage/write_ahead_log.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

struct WriteAheadLogTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, NodeId(0), Incarnation(1)};
  ManualDisk disk;

  void write_terms(WriteAheadLog& file, const std::vector<int>& terms) {
    file.merge_slice(make_log(terms).copy_slice(LogIndex(), LogIndex(terms.size())));
    file.start_write();
    disk.complete_write();
    ASSERT_TRUE(file.finish_write());
  }

  void write_three_records() {
    WriteAheadLog file(context, disk, std::nullopt);
    file.get_hard_state().complete = true;
    write_terms(file, {1, 1});
    write_terms(file, {1, 2});
    write_terms(file, {1, 2, 3});
  }
};

TEST_F(WriteAheadLogTest, ReplaysReplacedSuffixes) {
  write_three_records();
  const auto stored = load_log(disk).value();
  EXPECT_TRUE(stored.log.contains(make_position(2, 2)));
  EXPECT_EQ(stored.log.get_last_position(), make_position(3, 3));
}

TEST_F(WriteAheadLogTest, TornLastRecordIsNotDamage) {
  write_three_records();
  ++disk.segments.files[0][(2 * kDiskBlockBytes) + 33];
  const auto stored = load_log(disk).value();
  EXPECT_FALSE(stored.damaged);
  EXPECT_EQ(stored.log.get_last_position(), make_position(2, 2));
}

TEST_F(WriteAheadLogTest, DamageClearsTheCompleteFlagAndIsErased) {
  write_three_records();
  ++disk.segments.files[0][kDiskBlockBytes + 33];
  WriteAheadLog file(context, disk, std::nullopt);
  EXPECT_FALSE(file.get_hard_state().complete);
  EXPECT_EQ(file.get_log().get_last_position(), make_position(1, 2));
  write_terms(file, {1, 1, 4});
  EXPECT_FALSE(load_log(disk).value().damaged);
}

TEST_F(WriteAheadLogTest, EntryReplacedDuringItsWriteIsNotDurable) {
  WriteAheadLog file(context, disk, std::nullopt);
  file.merge_slice(make_log({1, 1}).copy_slice(LogIndex(0), LogIndex(2)));
  file.start_write();
  write_terms(file, {1, 2});
  EXPECT_EQ(file.get_durable().last_index, LogIndex(1));
}

TEST_F(WriteAheadLogTest, RecordThatFillsASegmentSealsIt) {
  disk.segment_bytes = 2 * kDiskBlockBytes;
  write_three_records();
  EXPECT_EQ(disk.segments.files.at(0).size(), 2 * kDiskBlockBytes);
  EXPECT_FALSE(compact_segment(disk.segments.files.at(1)));
  disk.segments.files[2] = std::string(kDiskBlockBytes, '\0');
  const auto stored = load_log(disk).value();
  EXPECT_FALSE(stored.damaged);
  EXPECT_EQ(stored.log.get_last_position(), make_position(3, 3));
}

TEST_F(WriteAheadLogTest, MissingSegmentIsDamageAndLaterSegmentsAreSetAside) {
  disk.segment_bytes = kDiskBlockBytes;
  write_three_records();
  disk.segments.files.erase(1);
  WriteAheadLog file(context, disk, std::nullopt);
  EXPECT_FALSE(file.get_hard_state().complete);
  EXPECT_EQ(file.get_log().get_last_position(), make_position(1, 2));
  write_terms(file, {1, 1, 4});
  EXPECT_FALSE(disk.segments.files.contains(2));
  EXPECT_FALSE(load_log(disk).value().damaged);
}

TEST_F(WriteAheadLogTest, EveryFlippedByteOfACompactedSegmentIsDamage) {
  disk.segment_bytes = 2 * kDiskBlockBytes;
  write_three_records();
  auto& bytes = disk.segments.files.at(0);
  bytes = compact_segment(bytes).value();
  EXPECT_LT(bytes.size(), 128);
  EXPECT_FALSE(compact_segment(bytes));
  for (char& byte : bytes) {
    byte ^= 1;
    EXPECT_TRUE(load_log(disk).value().damaged);
    byte ^= 1;
  }
}

TEST_F(WriteAheadLogTest, DamagedSegmentIsNotCompacted) {
  disk.segment_bytes = 3 * kDiskBlockBytes;
  write_three_records();
  ++disk.segments.files.at(0)[kDiskBlockBytes + 50];
  EXPECT_FALSE(compact_segment(disk.segments.files.at(0)));
}

TEST_F(WriteAheadLogTest, UnmarkedSealingRecordIsDiscardedAndOverwritten) {
  disk.segment_bytes = 2 * kDiskBlockBytes;
  WriteAheadLog first(context, disk, std::nullopt);
  write_terms(first, {1});
  const WriteAheadLog::MarkedTail marked{first.get_durable().tail, context.incarnation};
  write_terms(first, {1, 1, 1});

  WriteAheadLog second(context, disk, marked);
  EXPECT_EQ(second.get_durable().tail, marked.tail);
  write_terms(second, {1, 2});
  EXPECT_EQ(load_log(disk).value().log.get_last_position(), make_position(2, 2));
}

RC_GTEST_PROP(LogCompaction, AnySubsetOfCompactedSegmentsLoadsTheSameState, ()) {
  const auto segment_bytes = *rc::gen::inRange<std::size_t>(1, 9) * kDiskBlockBytes;
  const auto record_count = *rc::gen::inRange(1, 40);
  MemorySegments segments;
  Log expected;
  LogFileTail tail;
  for (int term = 1; term <= record_count; ++term) {
    const LogIndex kept(*rc::gen::inRange<std::int64_t>(0, expected.get_last_index().value + 1));
    expected.truncate_after(kept);
    for (auto count = *rc::gen::inRange(0, 6); count > 0; --count) {
      const std::string payload(*rc::gen::inRange<std::size_t>(1, 3000), 'x');
      expected.append_entry({Term(term), true, SharedBytes(payload)});
    }
    const LogRecord record{
        {Term(term)}, expected.copy_slice(kept, expected.get_last_index()), Incarnation(term)};
    const auto address = tail.get_address();
    segments.write_bytes(address, encode_log_blocks(record, tail, segment_bytes));
  }
  for (auto& [number, bytes] : segments.files) {
    if (number < tail.get_address().segment && *rc::gen::arbitrary<bool>()) {
      bytes = compact_segment(bytes).value();
    }
  }
  const auto stored = load_log(segments).value();
  RC_ASSERT(!stored.damaged);
  RC_ASSERT(stored.tail == tail);
  RC_ASSERT(stored.hard_state.term == Term(record_count));
  RC_ASSERT(stored.writer == Incarnation(record_count));
  RC_ASSERT(stored.log.get_last_index() == expected.get_last_index());
  for (LogIndex index(1); index <= expected.get_last_index(); ++index) {
    RC_ASSERT(stored.log.contains(expected.get_position(index)));
    RC_ASSERT(stored.log.get_entry(index).payload == expected.get_entry(index).payload);
  }
}

}  // namespace
}  // namespace cuelock::fixtures
