#include <fcntl.h>
#include <gmock/gmock.h>

#include "runtime/spill_file.h"
#include "system/file_size_limit.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

struct SnapshotFilesTest : testing::Test {
  void SetUp() override {
    ASSERT_EQ(restart_process(), std::nullopt);
    std::ignore = file->store_page("unused");
    write_snapshot("first", {file->store_page("page")});
  }

  /// Completes the pending writes, and returns the loaded state.
  std::optional<std::string> restart_process(std::string_view cluster_id = "cluster") {
    file.emplace(directory.get_path());
    file->set_cluster_id(cluster_id);
    file->set_read_timeout(60s);
    const auto snapshot = file->load_snapshot();
    return snapshot ? std::optional(snapshot->state_bytes) : std::nullopt;
  }

  void write_snapshot(const std::string& state, const std::vector<std::size_t>& page_numbers) {
    file->start_snapshot_write([=] { return StoredSnapshot{"log", state, page_numbers}; });
  }

  void overwrite_byte(const char* name, std::uint64_t offset) {
    file.reset();
    write_at(open_file(directory.get_path() / name, O_WRONLY), offset, "?");
  }

  TemporaryDirectory directory;
  std::optional<SpillFile> file;
};

TEST_F(SnapshotFilesTest, KeepsItsPagesThroughRestarts) {
  ASSERT_EQ(restart_process(), "first");
  std::ignore = file->store_page("lost");
  ASSERT_EQ(restart_process(), "first");
  const auto number = file->store_page("later");
  write_snapshot("second", {1, number});
  ASSERT_EQ(restart_process(), "second");
  EXPECT_EQ(file->read_page(1).get_view(), "page");
  EXPECT_EQ(file->read_page(number).get_view(), "later");
}

TEST_F(SnapshotFilesTest, RestartsReuseTheSpaceOfUnreferencedPages) {
  const std::string page(1000, 'x');
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(restart_process(), "first");
    std::ignore = file->store_page(page);
    write_snapshot("first", {1, file->store_page(page)});
  }
  ASSERT_EQ(restart_process(), "first");
  EXPECT_EQ(file->read_page(1).get_view(), "page");
  EXPECT_LT(std::filesystem::file_size(directory.get_path() / "spill"), 5 * page.size());
}

TEST_F(SnapshotFilesTest, RemovesTheSnapshotOfAnotherCluster) {
  EXPECT_EQ(restart_process("other"), std::nullopt);
  file.reset();
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(SnapshotFilesTest, IgnoresADamagedSnapshot) {
  overwrite_byte("snapshot", 16);
  EXPECT_EQ(restart_process(), std::nullopt);
}

TEST_F(SnapshotFilesTest, IgnoresASnapshotWithADamagedPage) {
  overwrite_byte("spill", 7);
  EXPECT_EQ(restart_process(), std::nullopt);
}

TEST_F(SnapshotFilesTest, KeepsThePreviousSnapshotIfAPageCannotBeWritten) {
  ASSERT_EQ(restart_process(), "first");
  const FileSizeLimit limit(1000);
  write_snapshot("second", {1, file->store_page(std::string(1000, 'x'))});
  EXPECT_EQ(restart_process(), "first");
}

TEST_F(SnapshotFilesTest, RemovesTheOutputOfAnInterruptedWrite) {
  ASSERT_EQ(restart_process(), "first");
  const auto path = directory.get_path() / "snapshot.1.tmp";
  write_file(path, "torn");
  write_snapshot("second", {});
  EXPECT_EQ(restart_process(), "second");
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace cuelock
