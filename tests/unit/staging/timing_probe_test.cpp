#include <gmock/gmock.h>

#include <bitset>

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

TEST_F(TimingProbe, MeasuresWhatATruncatedFileHasAndWarns) {
  probe_output(input_ + "-c:v mjpeg -q:v 2 -movflags faststart", "clip.mp4");
  const auto path = directory_.get_path() / "clip.mp4";
  std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
  testing::internal::CaptureStderr();
  const auto timing = probe_timing(path);
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("is truncated"));
  // The frames have nearly equal sizes.
  EXPECT_THAT(timing.value().frame_count, testing::AllOf(testing::Gt(55), testing::Lt(70)));
}

TEST_F(TimingProbe, KeepsHoldsOfFifteenSecondsInATransportStream) {
  const std::string arguments =
      "-f lavfi -i testsrc=d=46:s=64x48:r=25 -vf "
      "\"select='lt(n,25)+eq(n,400)+eq(n,775)+gt(n,1147)'\" "
      "-fps_mode vfr -c:v mpeg2video";
  EXPECT_EQ(probe_output(arguments, "slides.ts").frame_count, 1150);
}

TEST_F(TimingProbe, OmitsTheHourBetweenTwoJoinedRecordings) {
  probe_output(input_ + "-c:v mpeg2video", "first.ts");
  probe_output(input_ + "-c:v mpeg2video -output_ts_offset 3600", "second.ts");
  const auto& path = directory_.get_path();
  write_file(path / "joined.ts",
             read_file(path / "first.ts").value() + read_file(path / "second.ts").value());
  EXPECT_EQ(probe_timing(path / "joined.ts").value().frame_count, 250);
}

TEST_F(TimingProbe, MeasuresEveryContainerAlike) {
  for (const std::string output :
       {"libx264 a.mp4", "libx264 a.mkv", "libx264 a.ts", "libx264 a.h264", "libx264 a.avi",
        "libx264 a.flv", "mpeg2video -bf 2 a.mpg", "mpeg2video -bf 2 a.mxf", "mpeg2video a.m2v",
        "prores a.mov", "hap b.mov", "libvpx a.webm", "gif a.gif"}) {
    const auto separator = output.rfind(' ');
    EXPECT_EQ(
        probe_output(input_ + "-c:v " + output.substr(0, separator), output.substr(separator + 1)),
        (SourceTiming{125, {25, 1}}))
        << output;
  }
  EXPECT_EQ(probe_output(input_ + "-frames:v 1", "still.png").frame_count, 1);
}

/// `bits` may contain spaces. It must not need an emulation prevention byte.
std::string encode_nal_unit(char header, std::string bits) {
  std::erase(bits, ' ');
  bits += '1';
  bits.resize((bits.size() + 7) / 8 * 8, '0');
  std::string bytes{0, 0, 0, 1, header};
  for (std::size_t offset = 0; offset < bits.size(); offset += 8)
    bytes += static_cast<char>(std::bitset<8>(bits, offset, 8).to_ulong());
  return bytes;
}

/// H.264 of 16 x 32 grey pixels at 25 fps, in which each field is a picture. x264 cannot write it.
std::string encode_field_stream(int frame_count) {
  const auto timing =
      std::bitset<32>(0x101'0101).to_string() + std::bitset<32>(0x101'0101U * 50).to_string();
  const auto sequence_parameters = encode_nal_unit(
      0x67, "01001101 00000000 00011110 1 1 011 010 0 1 1 0 0 1 0 1 00001" + timing + "1 0000");
  const auto picture_parameters = encode_nal_unit(0x68, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0");
  // One intra macroblock with DC prediction and no residual.
  const std::string macroblock = "00100 1 1 1";
  std::string bytes;
  for (int index = 0; index < frame_count; ++index) {
    const std::string picture_id = index % 2 == 0 ? "1" : "010";
    bytes += sequence_parameters + picture_parameters;
    bytes +=
        encode_nal_unit(0x65, fmt::format("1 011 1 0000 10 {} 00 1 {}", picture_id, macroblock));
    bytes += encode_nal_unit(0x61, "1 011 1 0000 11 0 1" + macroblock);
  }
  return bytes;
}

TEST_F(TimingProbe, FieldCodedClipHasItsDuration) {
  write_file(directory_.get_path() / "fields.h264", encode_field_stream(100));
  const std::string arguments = "-i fields.h264 -c copy -bsf:v setts=ts=N*1800:time_base=1/90000";
  for (const auto& [frame_count, rate] :
       {probe_timing(directory_.get_path() / "fields.h264").value(),
        probe_output(arguments, "fields.ts")})
    EXPECT_EQ(frame_count, ((4 * rate.numerator) + (rate.denominator / 2)) / rate.denominator);
}

}  // namespace
}  // namespace cuelock
