#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "runtime/child_process.h"
#include "staging/source_timing.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

class TimingProbe : public testing::Test {
 protected:
  /// Runs ffmpeg with `arguments` in the test's directory, and probes `file_name` there.
  SourceTiming probe_output(const std::string& arguments, const std::string& file_name) {
    const auto& path = directory_.get_path();
    const std::string script = fmt::format("cd {:?} && ffmpeg -nostdin -v error {} {}",
                                           path.string(), arguments, file_name);
    reap_process(spawn_process({{"/bin/sh", "-c", script}, path / "log"}), 1min);
    return probe_timing(path / file_name).value();
  }

  /// 5 s at 25 fps.
  const std::string input_ = "-f lavfi -i testsrc=d=5:s=64x48:r=25 ";
  TemporaryDirectory directory_;
};

TEST_F(TimingProbe, OmitsTheFramesBeforeAnEditList) {
  EXPECT_EQ(probe_output(input_ + "-c:v mpeg4 -g 125", "whole.mp4"), (SourceTiming{125, {25, 1}}));
  EXPECT_EQ(probe_output("-ss 3 -i whole.mp4 -c copy", "trimmed.mp4"), (SourceTiming{50, {25, 1}}));
}

TEST_F(TimingProbe, CountsEveryFragment) {
  EXPECT_EQ(probe_output(input_ + "-c:v mpeg4 -g 25 -movflags frag_keyframe", "fragmented.mp4"),
            (SourceTiming{125, {25, 1}}));
}

TEST_F(TimingProbe, KeepsTheDurationOfAVariableRate) {
  EXPECT_EQ(probe_output(input_ + "-c:v mpeg4 -vf \"select='lt(t,1)+eq(n,124)'\" -fps_mode vfr",
                         "variable.mkv"),
            (SourceTiming{125, {25, 1}}));
}

TEST_F(TimingProbe, CountsThePacketsOfAJoinedTransportStream) {
  ASSERT_EQ(probe_output(input_ + "-c:v mpeg2video", "part.ts"), (SourceTiming{125, {25, 1}}));
  const std::string part = read_file(directory_.get_path() / "part.ts").value();
  write_file(directory_.get_path() / "joined.ts", part + part);
  EXPECT_EQ(probe_timing(directory_.get_path() / "joined.ts").value().frame_count, 250);
}

TEST_F(TimingProbe, KeepsAStillPassageOfAJoinedTransportStream) {
  const std::string filter = "-vf \"select='lt(t,1)+eq(n,124)'\" -fps_mode vfr ";
  EXPECT_EQ(probe_output(input_ + filter + "-c:v mpeg2video", "part.ts").frame_count, 125);
  const std::string part = read_file(directory_.get_path() / "part.ts").value();
  write_file(directory_.get_path() / "joined.ts", part + part);
  EXPECT_EQ(probe_timing(directory_.get_path() / "joined.ts").value().frame_count, 250);
}

TEST_F(TimingProbe, TakesNoReorderedFrameForAJoin) {
  const std::string filter = "-vf \"select='lt(n,24)+gt(n,99)'\" -fps_mode vfr ";
  EXPECT_EQ(probe_output(input_ + filter + "-c:v mpeg2video -bf 4 -g 100", "b.ts").frame_count,
            125);
}

TEST_F(TimingProbe, CountsJoinedPartsOfOneFrame) {
  probe_output(input_ + "-c:v mpeg2video -frames:v 1", "part.ts");
  std::string joined;
  for (int count = 0; count < 20; ++count)
    joined += read_file(directory_.get_path() / "part.ts").value();
  write_file(directory_.get_path() / "joined.ts", joined);
  EXPECT_EQ(probe_timing(directory_.get_path() / "joined.ts").value().frame_count, 20);
}

TEST_F(TimingProbe, IgnoresALongerAudioStream) {
  EXPECT_EQ(probe_output(input_ + "-f lavfi -i sine=d=8 -c:v mpeg4 -c:a flac", "audio.mkv"),
            (SourceTiming{125, {25, 1}}));
}

using KnownBugTimingProbe = TimingProbe;

TEST_F(KnownBugTimingProbe, RefusesATruncatedFile) {
  probe_output(input_ + "-c:v mpeg4 -movflags faststart", "clip.mp4");
  const auto path = directory_.get_path() / "clip.mp4";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  constexpr auto kJournalPath = "journal/bugs/truncated-clip-is-staged.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(probe_timing(path).has_value()) << kJournalPath,
                          kJournalPath);
}

using KnownBugLongHoldTest = TimingProbe;

TEST_F(KnownBugLongHoldTest, KeepsHoldsOfFifteenSecondsInATransportStream) {
  const std::string arguments =
      "-f lavfi -i testsrc=d=46:s=64x48:r=25 -vf "
      "\"select='lt(n,25)+eq(n,400)+eq(n,775)+gt(n,1147)'\" "
      "-fps_mode vfr -c:v mpeg2video";
  const auto frame_count = probe_output(arguments, "slides.ts").frame_count;
  ASSERT_GE(frame_count, 29);
  constexpr auto kJournalFile = "journal/bugs/long-hold-shortens-mpeg-stream.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(frame_count, 1150) << kJournalFile, kJournalFile);
}

}  // namespace
}  // namespace cuelock
