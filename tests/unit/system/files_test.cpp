#include "system/files.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "system/temporary_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class FilesTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "file";
};

TEST_F(FilesTest, WriteReplacesContentAndMode) {
  write_file(path, "a longer first version");
  write_file(path, std::string("a\0b", 3), kPrivateFileMode);
  EXPECT_EQ(read_file(path).value(), std::string("a\0b", 3));
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(FilesTest, FailedWriteLeavesNoTemporaryFile) {
  fs::create_directory(path);
  EXPECT_THROW(write_file(path, "bytes"), std::system_error);
  fs::remove(path);
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

TEST_F(FilesTest, ReadErrorsNameThePathAndTheCause) {
  EXPECT_THAT(read_file(path).error().message, HasSubstr(path.string() + ": No such file"));
  EXPECT_THAT(read_file(directory.get_path()).error().message, HasSubstr("Is a directory"));
  write_file(path, "12345");
  EXPECT_THAT(read_file(path, 4).error().message, HasSubstr("has 5 bytes; the limit is 4"));
}

TEST_F(FilesTest, ReadAtStopsAtTheEndOfTheFile) {
  write_file(path, "12345");
  std::string buffer = "----";
  EXPECT_EQ(read_at(open_file(path, O_RDONLY), 3, buffer), 2);
  EXPECT_EQ(buffer, "45--");
}

TEST_F(FilesTest, AssignmentClosesTheReplacedDescriptor) {
  auto file = open_file(path, O_WRONLY | O_CREAT);
  const int descriptor = file.get();
  EXPECT_EQ(::fcntl(descriptor, F_GETFD), FD_CLOEXEC);
  file = FileDescriptor();
  EXPECT_EQ(::fcntl(descriptor, F_GETFD), -1);
}

TEST_F(FilesTest, TemporaryDirectoryIsRemovedWithItsContent) {
  write_file(TemporaryDirectory(directory.get_path()).get_path() / "file", "bytes");
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace cuelock
