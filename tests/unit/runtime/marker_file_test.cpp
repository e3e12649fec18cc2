#include "runtime/marker_file.h"

#include <gtest/gtest.h>

#include "runtime/child_process.h"
#include "system/files.h"
#include "system/notifier.h"
#include "system/system_call.h"
#include "system/temporary_directory.h"
#include "wire/message_codec.h"

namespace cuelock {
namespace {

class MarkerFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory{"/dev/shm"};
  std::filesystem::path path = directory.get_path() / "marker";
};

TEST_F(MarkerFileTest, DistinguishesZerosFromNoMarker) {
  EXPECT_EQ(MarkerFile(path).read_marker(), std::nullopt);
  MarkerFile(path).write_marker(Marker{});
  EXPECT_EQ(MarkerFile(path).read_marker(), Marker{});
  MarkerFile(path).write_marker(std::nullopt);
  EXPECT_EQ(MarkerFile(path).read_marker(), std::nullopt);
}

TEST_F(MarkerFileTest, IgnoresAnUnknownVersion) {
  write_file(path, "\x04");
  EXPECT_EQ(MarkerFile(path).read_marker(), std::nullopt);
}

TEST_F(MarkerFileTest, MigratesVersion1) {
  const std::array<std::optional<Marker>, 3> expected{Marker{11, 12, 13}, Marker{21, 22, 23}};
  for (std::uint64_t slot = 0; slot < expected.size(); ++slot) {
    const std::array<std::uint64_t, 8> words{1, slot, 11, 12, 13, 21, 22, 23};
    write_file(path, {reinterpret_cast<const char*>(words.data()), sizeof words});
    EXPECT_EQ(MarkerFile(path).read_marker(), expected.at(slot));
    EXPECT_EQ(MarkerFile(path).read_marker(), expected.at(slot));
  }
}

TEST_F(MarkerFileTest, MigratesVersion2) {
  const std::array<std::uint64_t, 14> words{2, 1, 0, 0, 0, 0, 0, 0, 21, 22, 23, 24, 25, 26};
  write_file(path, {reinterpret_cast<const char*>(words.data()), sizeof words});
  EXPECT_EQ(MarkerFile(path).read_marker(), (Marker{21, 22, 23, 24, 25, 26}));
  EXPECT_EQ(MarkerFile(path).read_member_marker(), "");
}

TEST_F(MarkerFileTest, KeepsTheMemberPartUntilTheRemoval) {
  MemberMarker marker;
  const LogPosition position{Term(INT64_MAX), LogIndex(std::int64_t{1} << 40U)};
  marker.round.members.assign(kMaxSinkCount, {kFirstSpareId, Incarnation(UINT64_MAX), position});
  marker.round.epochs.assign(kMaxSinkCount / 2, position);
  MarkerFile(path).write_member_marker(encode_member_marker(marker));
  MarkerFile(path).write_marker(Marker{});
  EXPECT_EQ(decode_member_marker(MarkerFile(path).read_member_marker()), marker);
  MarkerFile(path).write_marker(std::nullopt);
  EXPECT_EQ(MarkerFile(path).read_member_marker(), "");
}

TEST_F(MarkerFileTest, HasOneOwnerAtATime) {
  const MarkerFile first(path);
  EXPECT_THROW(MarkerFile{path}, std::system_error);
}

TEST_F(MarkerFileTest, DoesNotFollowASymbolicLink) {
  std::filesystem::create_symlink(directory.get_path() / "target", path);
  EXPECT_THROW(MarkerFile{path}, std::system_error);
}

TEST_F(MarkerFileTest, IsNeverTornByAKill) {
  constexpr std::uint64_t kMinWriteCount = 1000;
  for (int attempt = 0; attempt < 100; ++attempt) {
    MarkerFile file(path);
    const Notifier writing;
    const pid_t pid = check_system_call(::fork(), "fork");
    if (pid == 0) {
      for (std::uint64_t value = 0; value < UINT32_MAX; ++value) {
        file.write_marker(Marker{value, value, value});
        if (value == kMinWriteCount) writing.notify();
      }
      ::_exit(0);
    }
    EXPECT_TRUE(wait_until_readable(writing.get_descriptor(), 60s));
    reap_process(pid, 0s);
    const Marker marker = file.read_marker().value();
    ASSERT_GE(marker[0], kMinWriteCount);
    ASSERT_EQ(marker, (Marker{marker[0], marker[0], marker[0]}));
  }
}

}  // namespace
}  // namespace cuelock
