#include <algorithm>
#include <charconv>
#include <cmath>
#include <fstream>

#include "model/request.h"
#include "runtime/child_process.h"
#include "staging/source_timing.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// Counting packets reads the whole file.
constexpr Duration kProbeTimeout = 30min;

/// A smaller difference between two lengths is rounding.
constexpr double kMaxFrameCountError = 2;

/// The lines of ffprobe's output and error messages.
std::vector<std::string> read_ffprobe_lines(const std::filesystem::path& path,
                                            const std::string& option, const std::string& entries,
                                            const std::string& format) {
  const TemporaryDirectory directory;
  const auto output_path = directory.get_path() / "output";
  // A "%d" in an image's name is not a pattern, and a playlist may not open network connections.
  reap_process(spawn_process({{"/usr/bin/env", "ffprobe", "-pattern_type", "none", "-v", "error",
                               "-protocol_whitelist", "file", "-select_streams", "V:0", option,
                               "-show_entries", entries, "-of", format, "file:" + path.string()},
                              output_path}),
               kProbeTimeout);
  std::vector<std::string> lines;
  std::ifstream output(output_path);
  for (std::string line; std::getline(output, line);) lines.push_back(line);
  return lines;
}

/// Unset for "N/A". Characters after the number are ignored.
std::optional<double> parse_seconds(std::string_view text) {
  double seconds = 0;
  if (std::from_chars(text.begin(), text.end(), seconds).ec != std::errc()) return std::nullopt;
  return seconds;
}

/// The number of frame periods that the shown packets span. Unset if a packet has no timestamp.
/// With `may_be_joined`, a jump of the decoding times starts another part, and the parts add up.
std::optional<double> measure_frame_count(const std::filesystem::path& path, double fps,
                                          bool may_be_joined) {
  // A smaller step is a still passage. ffmpeg has the same limit.
  constexpr double kMaxForwardStepS = 10;
  double earlier_parts_s = 0;
  std::optional<double> previous_decoding_s;
  double start_s = HUGE_VAL;
  double end_s = -HUGE_VAL;
  for (std::string_view line : read_ffprobe_lines(
           path, "-nocount_packets", "packet=pts_time,dts_time,duration_time,flags", "csv")) {
    // An edit list marks the packets that it omits with the flag D.
    if (!line.starts_with("packet,") || line.find('D') != std::string_view::npos) continue;
    const auto parse_next_field = [&] {
      line.remove_prefix(line.find(',') + 1);
      return parse_seconds(line);
    };
    const auto time_s = parse_next_field();
    if (!time_s) return std::nullopt;
    const auto decoding_s = parse_next_field();
    const auto duration_s = parse_next_field();
    if (may_be_joined && decoding_s) {
      const double step_s = *decoding_s - previous_decoding_s.value_or(*decoding_s);
      previous_decoding_s = decoding_s;
      if (step_s < 0 || step_s > kMaxForwardStepS) {
        earlier_parts_s += end_s - start_s;
        start_s = end_s = *time_s;
      }
    }
    start_s = std::min(start_s, *time_s);
    end_s = std::max(end_s, *time_s + duration_s.value_or(1 / fps));
  }
  if (end_s <= start_s) return std::nullopt;
  return (earlier_parts_s + end_s - start_s) * fps;
}

/// The count ignores edit lists, later fragments and a variable rate. `duration_s` reveals those,
/// but may also be that of a longer audio stream, so the packets decide.
SourceTiming correct_frame_count(const std::filesystem::path& path, SourceTiming timing,
                                 std::optional<double> duration_s, bool may_be_joined) {
  const double fps = static_cast<double>(timing.frame_rate.numerator) /
                     static_cast<double>(timing.frame_rate.denominator);
  const auto differs = [&](double frame_count) {
    return std::abs(frame_count - static_cast<double>(timing.frame_count)) > kMaxFrameCountError;
  };
  if (!duration_s || !differs(*duration_s * fps)) return timing;
  const auto measured = measure_frame_count(path, fps, may_be_joined);
  // These formats have no edit list, so every packet is shown even if a join is not found.
  const double min_count = may_be_joined ? static_cast<double>(timing.frame_count) : 1;
  if (measured && differs(*measured))
    timing.frame_count = std::llround(std::clamp<double>(*measured, min_count, kMaxFrameCount));
  return timing;
}

/// `count_key` is the stream entry with the number of frames, and `option` enables it.
Result<SourceTiming> run_ffprobe(const std::filesystem::path& path, const std::string& option,
                                 const std::string& count_key) {
  std::map<std::string, std::string> entries;
  std::string diagnostic = "it has no video stream";
  std::optional<double> duration_s;
  for (const std::string& line : read_ffprobe_lines(
           path, option,
           fmt::format("stream=avg_frame_rate,r_frame_rate,duration,{}:format=format_name,duration",
                       count_key),
           "default=noprint_wrappers=1")) {
    const std::size_t separator = line.find('=');
    const std::string value = line.substr(separator + 1);
    // The stream's duration precedes the container's.
    if (line.starts_with("duration=")) {
      if (!duration_s) duration_s = parse_seconds(value);
      continue;
    }
    entries.emplace(line.substr(0, separator), value);
    if (!line.starts_with("format_name=")) diagnostic = line;
  }
  // Files of these formats may be concatenated, which makes their timestamps discontinuous.
  const bool may_be_joined =
      std::set<std::string>{"mpegts", "mpeg", "ogg"}.contains(entries["format_name"]);
  if (diagnostic.starts_with("/usr/bin/env:")) {
    return make_error("ffprobe is not on PATH; install the package ffmpeg");
  }
  const std::string_view count_text = entries[count_key];
  std::int64_t frame_count = 0;
  std::from_chars(count_text.begin(), count_text.end(), frame_count);
  if (frame_count < 1 || frame_count > kMaxFrameCount) return make_error("{}", diagnostic);
  const std::string& average = entries["avg_frame_rate"];
  return parse_frame_rate(average == "0/0" ? entries["r_frame_rate"] : average)
      .map([&](FrameRate rate) {
        return correct_frame_count(path, {frame_count, rate}, duration_s, may_be_joined);
      });
}

}  // namespace

Result<SourceTiming> probe_timing(const std::filesystem::path& path) {
  if (auto timing = run_ffprobe(path, "-nocount_packets", "nb_frames")) return timing;
  // Matroska, MXF and images have no frame count in their headers.
  return run_ffprobe(path, "-count_packets", "nb_read_packets");
}

}  // namespace cuelock
