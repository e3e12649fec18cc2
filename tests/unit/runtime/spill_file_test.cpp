#include "runtime/spill_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "system/file_size_limit.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

struct SpillFileTest : testing::Test {
  TemporaryDirectory directory;
  SpillFile file{directory.get_path()};

  /// Pages are written in order, and only `store_page` evicts them.
  void evict_one_page() {
    while (true) {
      std::this_thread::sleep_for(1ms);
      const auto count = file.count_resident_pages();
      std::ignore = file.store_page("filler");
      if (file.count_resident_pages() <= count) return;
    }
  }

  [[nodiscard]] FileDescriptor reopen_file() const {
    return open_file(directory.get_path() / "spill", O_WRONLY);
  }
};

TEST_F(SpillFileTest, ReadsAndPrefetchesAnEvictedPage) {
  const auto number = file.store_page("page");
  evict_one_page();
  EXPECT_EQ(file.read_page(number).get_view(), "page");
  while (!file.prefetch_page(number)) std::this_thread::sleep_for(1ms);
  write_at(reopen_file(), 0, "lost");
  EXPECT_EQ(file.read_page(number).get_view(), "page");
  EXPECT_THAT(std::vector<std::filesystem::path>(
                  std::filesystem::directory_iterator(directory.get_path()), {}),
              testing::ElementsAre(directory.get_path() / "spill"));
}

TEST_F(SpillFileTest, DetectsADamagedPage) {
  const auto number = file.store_page("page");
  evict_one_page();
  write_at(reopen_file(), 0, "lost");
  EXPECT_THAT([&] { return file.read_page(number); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("wrong checksum")));
}

TEST_F(SpillFileTest, KeepsPagesThatItCannotWrite) {
  const FileSizeLimit limit(10);
  std::ignore = file.store_page("fits");
  evict_one_page();
  const auto number = file.store_page("exceeds the limit");
  for (int count = 0; count < 20; ++count) {
    std::this_thread::sleep_for(1ms);
    std::ignore = file.store_page("filler");
  }
  EXPECT_EQ(file.read_page(number).get_view(), "exceeds the limit");
}

}  // namespace
}  // namespace cuelock
