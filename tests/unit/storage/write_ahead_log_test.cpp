#include "storage/write_ahead_log.h"

#include <gtest/gtest.h>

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
  const auto stored = parse_log_file(disk.bytes).value();
  EXPECT_TRUE(stored.log.contains(make_position(2, 2)));
  EXPECT_EQ(stored.log.get_last_position(), make_position(3, 3));
}

TEST_F(WriteAheadLogTest, TornLastRecordIsNotDamage) {
  write_three_records();
  ++disk.bytes[(2 * kDiskBlockBytes) + 33];
  const auto stored = parse_log_file(disk.bytes).value();
  EXPECT_FALSE(stored.damaged);
  EXPECT_EQ(stored.log.get_last_position(), make_position(2, 2));
}

TEST_F(WriteAheadLogTest, DamageClearsTheCompleteFlagAndIsErased) {
  write_three_records();
  ++disk.bytes[kDiskBlockBytes + 33];
  WriteAheadLog file(context, disk, std::nullopt);
  EXPECT_FALSE(file.get_hard_state().complete);
  EXPECT_EQ(file.get_log().get_last_position(), make_position(1, 2));
  write_terms(file, {1, 1, 4});
  EXPECT_FALSE(parse_log_file(disk.bytes).value().damaged);
}

TEST_F(WriteAheadLogTest, EntryReplacedDuringItsWriteIsNotDurable) {
  WriteAheadLog file(context, disk, std::nullopt);
  file.merge_slice(make_log({1, 1}).copy_slice(LogIndex(0), LogIndex(2)));
  file.start_write();
  write_terms(file, {1, 2});
  EXPECT_EQ(file.get_durable().last_index, LogIndex(1));
}

}  // namespace
}  // namespace cuelock::fixtures
