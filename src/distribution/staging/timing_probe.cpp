#include <simdjson.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "model/request.h"
#include "runtime/child_process.h"
#include "staging/source_timing.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using ProbeValue = simdjson::simdjson_result<simdjson::dom::element>;

/// Listing the packets reads the whole file.
constexpr Duration kProbeTimeout = 30min;
/// A smaller difference between two lengths is rounding.
constexpr double kMaxFrameCountError = 2;
/// In a format that can be concatenated, a longer step separates two recordings.
constexpr double kMaxStillPassageS = 600;

ProbeValue run_ffprobe(const std::filesystem::path& path, simdjson::dom::parser& parser) {
  constexpr auto kEntries =
      "error:format=format_name:packet=pts_time,dts_time,duration_time,flags:"
      "stream=avg_frame_rate,r_frame_rate,duration,nb_frames";
  const TemporaryDirectory directory;
  const auto output_path = directory.get_path() / "output";
  // A "%d" in an image's name is not a pattern, and a playlist may not open network connections.
  reap_process(
      spawn_process({{"/usr/bin/env", "ffprobe", "-pattern_type", "none", "-v", "quiet",
                      "-protocol_whitelist", "file", "-select_streams", "V:0", "-show_entries",
                      kEntries, "-of", "json=compact=1", "file:" + path.string()},
                     output_path}),
      kProbeTimeout);
  return parser.load(output_path);
}

/// Empty if ffprobe has omitted the value.
std::string get_probe_text(const ProbeValue& value) {
  return value.is_string() ? std::string(value.get_string().value()) : "";
}

std::optional<double> get_probe_number(const ProbeValue& value) {
  return value.is_string() ? std::optional(std::stod(get_probe_text(value))) : std::nullopt;
}

/// The seconds that the shown packets span. A packet without timestamps follows its predecessor.
/// The parts between discontinuities of the timestamps add up.
double measure_duration(simdjson::dom::array packets, double period_s, double max_step_s) {
  double earlier_parts_s = 0;
  double start_s = HUGE_VAL;
  double end_s = -HUGE_VAL;
  double last_decoding_s = -HUGE_VAL;
  double last_presentation_s = -HUGE_VAL;
  double next_decoding_s = 0;
  std::optional<double> reorder_delay_s;
  for (const auto packet : packets) {
    const auto presentation_s = get_probe_number(packet["pts_time"]);
    const auto decoding_s = get_probe_number(packet["dts_time"]);
    const double duration_s = get_probe_number(packet["duration_time"]).value_or(period_s);
    if (decoding_s) {
      const double step_s = *decoding_s - std::exchange(last_decoding_s, *decoding_s);
      const bool is_repeated = presentation_s == last_presentation_s;
      if (step_s < 0 || step_s > max_step_s || is_repeated)
        earlier_parts_s +=
            std::max(0.0, std::exchange(end_s, -HUGE_VAL) - std::exchange(start_s, HUGE_VAL));
      if (presentation_s && !reorder_delay_s) reorder_delay_s = *presentation_s - *decoding_s;
      next_decoding_s = *decoding_s;
    }
    const double time_s = presentation_s.value_or(next_decoding_s + reorder_delay_s.value_or(0));
    last_presentation_s = presentation_s.value_or(-HUGE_VAL);
    next_decoding_s += duration_s;
    // An edit list marks the packets that it omits with the flag D.
    if (get_probe_text(packet["flags"]).find('D') != std::string::npos) continue;
    start_s = std::min(start_s, time_s);
    end_s = std::max(end_s, time_s + duration_s);
  }
  return earlier_parts_s + std::max(0.0, end_s - start_s);
}

}  // namespace

Result<SourceTiming> probe_timing(const std::filesystem::path& path) {
  simdjson::dom::parser parser;
  const ProbeValue output = run_ffprobe(path, parser);
  if (output.error() != simdjson::SUCCESS)
    return make_error("ffprobe is not on PATH, or has crashed; install the package ffmpeg");
  if (const auto error = get_probe_text(output["error"]["string"]); !error.empty())
    return make_error("{}", error);
  const ProbeValue stream = output["streams"].at(0);
  simdjson::dom::array packets;
  if (output["packets"].get(packets) != simdjson::SUCCESS || packets.size() == 0)
    return make_error("it has no video frames");

  const auto average_rate = get_probe_text(stream["avg_frame_rate"]);
  const auto rate = parse_frame_rate(average_rate == "0/0" ? get_probe_text(stream["r_frame_rate"])
                                                           : average_rate);
  if (!rate) return tl::unexpected(rate.error());
  const double period_s =
      static_cast<double>(rate->denominator) / static_cast<double>(rate->numerator);
  const bool may_be_joined = std::set<std::string>{"mpegts", "mpeg", "ogg"}.contains(
      get_probe_text(output["format"]["format_name"]));
  const double frame_count =
      measure_duration(packets, period_s, may_be_joined ? kMaxStillPassageS : HUGE_VAL) / period_s;

  // Either figure alone can be too high in a complete file, as with an edit list.
  const double declared_count = get_probe_number(stream["nb_frames"]).value_or(0);
  if (declared_count > static_cast<double>(packets.size()) &&
      get_probe_number(stream["duration"]).value_or(0) / period_s >
          frame_count + kMaxFrameCountError) {
    fmt::print(stderr, "cuelock: warning: {} is truncated: it has {} of {} frames; copy it again\n",
               path.string(), packets.size(), declared_count);
  }
  if (frame_count > kMaxFrameCount) return make_error("it has over {} frames", kMaxFrameCount);
  return SourceTiming{std::max<std::int64_t>(std::llround(frame_count), 1), *rate};
}

}  // namespace cuelock
