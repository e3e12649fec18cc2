#include "sink/sink_store.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

TEST(SinkStore, MigratesAMuteWithoutAVersion) {
  const Rig rig = make_rig();
  NodeContext context{rig};
  const ClockBound bound{ShowTime(5s), ShowTime(20s)};
  for (const auto mute : {MuteState::kOff, MuteState::kRequested}) {
    ManualDisk disk;
    WriteAheadLog file(context, disk, std::nullopt);
    file.get_hard_state() = {.clock_bound = bound, .unversioned_mute = mute};
    file.start_write();
    disk.complete_write();
    SinkStore store(context, disk);
    store.merge_writes(std::array{
        RegisterWrite{rig.get_mute_register(), {0, bound.era}, MuteState::kAfterRestart}});
    EXPECT_EQ(store.get_mute(), mute);

    // Tick 7, a countdown of 3 and the mute.
    disk.marker = Marker{0, 0, 0x01'0003'0000000007};
    EXPECT_EQ(SinkStore(context, disk).get_mute(), MuteState::kRequested);
    EXPECT_EQ(SinkStore(context, disk).get_marked_tick(), ShowFrame(7));
  }
}

TEST(SinkStore, NoWriteEndsBetweenACueAndItsReschedule) {
  Rig rig = make_rig();
  rig.snapshot_interval = 1;
  NodeContext context{rig};
  Log log;
  const auto append_operation = [&](const Operation& operation) {
    log.append_entry(encode_entry(Term(1), operation));
    return log.get_last_index();
  };
  std::set<LogIndex> rescheduled_indexes;
  for (int count = 0; count < 100; ++count) {
    const auto index = append_operation(make_stamped_cue(std::to_string(count), 10));
    if (count % 7 != 0) {
      append_operation(Reschedule{.release_index = index - 1});
      rescheduled_indexes.insert(index);
    }
    append_operation(Outcome{index});
  }
  ManualDisk disk;
  SinkStore store(context, disk);
  store.write_marker(log.get_last_position(), ShowFrame(20));

  int write_count = 0;
  for (LogIndex stored_index; stored_index < log.get_last_index(); ++write_count) {
    ASSERT_LT(write_count, 100);
    store.store_released(&log, {});
    disk.complete_write();
    stored_index = load_log(disk).value().log.get_last_index();
    EXPECT_FALSE(rescheduled_indexes.contains(stored_index));
  }
  EXPECT_GT(write_count, 10);
}

}  // namespace
}  // namespace cuelock::fixtures
