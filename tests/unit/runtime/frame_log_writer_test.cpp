#include "runtime/frame_log_writer.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>

#include "storage/frame_log_format.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using testing::ElementsAre;

ClosedTick make_tick(int tick) {
  return {.tick = ShowFrame(tick),
          .records = {{NodeId(6), Incarnation(77), {ShowFrame(tick), Epoch(tick), 3, 4, 5}}}};
}

std::vector<RecordedTick> read_ticks(const std::filesystem::path& path) {
  std::ifstream input(path);
  FrameLogDecoder decoder(input);
  std::vector<RecordedTick> ticks;
  while (const auto tick = decoder.read_tick().value()) ticks.push_back(*tick);
  return ticks;
}

/// Makes writes past `max_bytes` fail after a partial write, as a full disk does.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t max_bytes) {
    ::getrlimit(RLIMIT_FSIZE, &original_limit_);
    const rlimit limit{max_bytes, original_limit_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() {
    ::setrlimit(RLIMIT_FSIZE, &original_limit_);
    std::ignore = std::signal(SIGXFSZ, original_handler_);
  }

 private:
  rlimit original_limit_{};
  sighandler_t original_handler_ = std::signal(SIGXFSZ, SIG_IGN);
};

TEST(FrameLogWriter, WritesOneFilePerRunAndFlushesOnDestruction) {
  const TemporaryDirectory directory;
  for (const int first_tick : {0, 1000}) {
    FrameLogWriter writer(directory.get_path());
    for (int index = 0; index < 500; ++index) writer.record_tick(make_tick(first_tick + index));
  }
  write_file(directory.get_path() / "frames/notes.txt", "not a frame log");

  const auto paths = list_frame_logs(directory.get_path());
  ASSERT_EQ(paths.size(), 2);
  EXPECT_EQ(read_ticks(paths[0]).size(), 500);
  EXPECT_EQ(read_ticks(paths[1]).back(), RecordedTick{make_tick(1499)});
}

TEST(FrameLogWriter, WritesEachNewEpochInOrderWithTheTicks) {
  const TemporaryDirectory directory;
  const EpochAssertion first{{Term(1), LogIndex(2)}, ShowFrame(1)};
  const EpochAssertion second{{Term(1), LogIndex(5)}, ShowFrame(2)};
  FrameLogWriter writer(directory.get_path());
  writer.record_assertion(first);
  writer.record_tick(make_tick(1));
  writer.record_assertion({first.epoch, ShowFrame(2)});
  writer.record_assertion(second);
  writer.wait_until_idle();
  EXPECT_THAT(read_ticks(list_frame_logs(directory.get_path()).at(0)),
              ElementsAre(RecordedTick{.assertion = first}, RecordedTick{make_tick(1)},
                          RecordedTick{.assertion = second}));
}

TEST(FrameLogWriter, StartsAnotherPartIfItsFileIsDeleted) {
  const TemporaryDirectory directory;
  FrameLogWriter writer(directory.get_path());
  writer.record_tick(make_tick(1));
  writer.wait_until_idle();
  std::filesystem::remove_all(directory.get_path() / kFramesDirectoryName);
  writer.record_tick(make_tick(2));
  writer.wait_until_idle();
  const auto paths = list_frame_logs(directory.get_path());
  ASSERT_EQ(paths.size(), 1);
  EXPECT_THAT(read_ticks(paths[0]), ElementsAre(RecordedTick{make_tick(2)}));
}

TEST(FrameLogWriter, DropsTicksWhileTheDiskIsFullAndRecordsTheirNumber) {
  const TemporaryDirectory directory;
  FrameLogWriter writer(directory.get_path());
  writer.record_tick(make_tick(1));
  writer.wait_until_idle();
  const auto path = list_frame_logs(directory.get_path()).at(0);
  {
    const FileSizeLimit limit(std::filesystem::file_size(path) + 10);
    writer.record_tick(make_tick(2));
    writer.record_tick(make_tick(3));
    writer.wait_until_idle();
  }
  EXPECT_TRUE(writer.is_failing());

  writer.record_tick(make_tick(4));
  writer.wait_until_idle();
  EXPECT_FALSE(writer.is_failing());
  EXPECT_THAT(read_ticks(path),
              ElementsAre(RecordedTick{make_tick(1), 0}, RecordedTick{make_tick(4), 2}));
}

TEST(FrameLogWriter, RetriesTheCreationOfItsFile) {
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "frames", "not a directory");
  FrameLogWriter writer(directory.get_path());
  writer.record_tick(make_tick(1));
  writer.wait_until_idle();
  EXPECT_TRUE(writer.is_failing());

  std::filesystem::remove(directory.get_path() / "frames");
  writer.record_tick(make_tick(2));
  writer.wait_until_idle();
  EXPECT_THAT(read_ticks(list_frame_logs(directory.get_path()).at(0)),
              ElementsAre(RecordedTick{make_tick(2), 1}));
}

TEST(FrameLogWriter, AccountsForEveryTickOfABurstLargerThanTheQueue) {
  constexpr int kTickCount = 10 * kMaxQueuedTickCount;
  const TemporaryDirectory directory;
  FrameLogWriter writer(directory.get_path());
  for (int tick = 1; tick < kTickCount; ++tick) writer.record_tick(make_tick(tick));
  writer.wait_until_idle();
  writer.record_tick(make_tick(kTickCount));
  writer.wait_until_idle();

  std::int64_t accounted_count = 0;
  for (const auto& recorded : read_ticks(list_frame_logs(directory.get_path()).at(0))) {
    accounted_count += recorded.dropped_count + 1;
    ASSERT_EQ(recorded.tick.tick.value, accounted_count);
  }
  EXPECT_EQ(accounted_count, kTickCount);
}

TEST(FrameLogWriter, RotatesWithinItsBudgetAndKeepsTheLatestTicks) {
  constexpr std::uint64_t kBudgetBytes = 20'000;
  const TemporaryDirectory directory;
  for (const int first_tick : {0, 400}) {
    FrameLogWriter writer(directory.get_path(), kBudgetBytes);
    for (int index = 0; index < 400; ++index) writer.record_tick(make_tick(first_tick + index));
  }
  std::uint64_t total_bytes = 0;
  std::vector<RecordedTick> ticks;
  for (const auto& path : list_frame_logs(directory.get_path())) {
    total_bytes += file_size(path);
    std::ranges::copy(read_ticks(path), std::back_inserter(ticks));
  }
  EXPECT_THAT(total_bytes,
              testing::AllOf(testing::Le(kBudgetBytes), testing::Gt(kBudgetBytes * 3 / 4)));
  int expected_tick = 800 - static_cast<int>(ticks.size());
  for (const auto& tick : ticks) EXPECT_EQ(tick, RecordedTick{make_tick(expected_tick++)});
  EXPECT_FALSE(exists(get_frame_log_path(directory.get_path(),
                                         read_last_rotated_part(directory.get_path()).value())));
}

}  // namespace
}  // namespace cuelock
