#include "staging/source_timing.h"

#include <gmock/gmock.h>

#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

class SourceTimingTest : public testing::Test {
 protected:
  Result<TimingTable> read_table(std::string_view text) {
    write_file(path, text);
    return read_timing_table(path, {"act/a, b.mov", "c.mov"});
  }
  std::string get_row_error(const std::string& row) {
    const auto table = read_table("file;frames;fps\r\n\r\n" + row);
    return table ? "accepted" : table.error().message;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "input";
};

TEST_F(SourceTimingTest, ReadsTablesAsSpreadsheetsSaveThem) {
  const TimingTable expected{{"act/a, b.mov", {1500, {30000, 1001}}}};
  for (const char* text :
       {"file,frame_count,frame_rate\n\"act/a, b.mov\",1500,30000/1001",
        "\ufeffFile;Frame Count;FPS\r\nact\\a, b.mov;1.500;29,970\r\n;;\r\n",
        "Tour media\r\rfps\tNotes\tFile name\tFrames\r29.97 fps\t\t ./act/a, b.mov \t1,500.00\r"}) {
    EXPECT_EQ(read_table(text).value_or(TimingTable()), expected) << text;
  }
}

TEST_F(SourceTimingTest, NamesTheRowAndColumnOfAnError) {
  EXPECT_THAT(get_row_error("d.mov;1;25"), HasSubstr("row 3, column 1 (file): \"d.mov\" is not"));
  EXPECT_THAT(get_row_error("c.mov;1.5;25"), HasSubstr("row 3, column 2 (frames)"));
  EXPECT_THAT(get_row_error("c.mov;600.000;25"), HasSubstr("is ambiguous"));
  EXPECT_THAT(get_row_error("c.mov;1"), HasSubstr("row 3, column 3 (fps)"));
  EXPECT_THAT(get_row_error("c.mov;1;29;97"), HasSubstr("row 3, column 4"));
  EXPECT_THAT(get_row_error("c.mov;\"1;25"), HasSubstr("row 3, column 2: a quotation mark"));
  EXPECT_THAT(get_row_error("c.mov;1;25\nc.mov;2;25"), HasSubstr("row 4, column 1"));
  EXPECT_THAT(read_table("file,length\n").error().message, HasSubstr("frame_count"));
}

TEST_F(SourceTimingTest, ProbesAVideoFile) {
  write_file(path, "YUV4MPEG2 W2 H2 F30000:1001 Cmono\nFRAME\naaaaFRAME\nbbbbFRAME\ncccc");
  EXPECT_EQ(probe_timing(path).value(), (SourceTiming{3, {30000, 1001}}));
  write_file(path, "no video");
  EXPECT_THAT(probe_timing(path).error().message, HasSubstr("Invalid data"));
}

TEST_F(SourceTimingTest, NamesThePackageOfAMissingFfprobe) {
  const std::string search_path = std::getenv("PATH");
  ::setenv("PATH", directory.get_path().c_str(), 1);
  const auto timing = probe_timing(path);
  ::setenv("PATH", search_path.c_str(), 1);
  EXPECT_THAT(timing.error().message, HasSubstr("install the package ffmpeg"));
}

}  // namespace
}  // namespace cuelock
