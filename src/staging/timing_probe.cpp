#include <charconv>
#include <fstream>

#include "model/request.h"
#include "runtime/child_process.h"
#include "staging/source_timing.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// Counting packets reads the whole file.
constexpr Duration kProbeTimeout = 30min;

/// `count_key` is the stream entry with the number of frames, and `option` enables it.
Result<SourceTiming> run_ffprobe(const std::filesystem::path& path, const std::string& option,
                                 const std::string& count_key) {
  const TemporaryDirectory directory;
  const auto output_path = directory.get_path() / "output";
  // A "%d" in an image's name is not a pattern, and a playlist may not open network connections.
  reap_process(spawn_process({{"/usr/bin/env", "ffprobe", "-pattern_type", "none", "-v", "error",
                               "-protocol_whitelist", "file", "-select_streams", "V:0", option,
                               "-show_entries", "stream=avg_frame_rate,r_frame_rate," + count_key,
                               "-of", "default=noprint_wrappers=1", "file:" + path.string()},
                              output_path}),
               kProbeTimeout);
  std::map<std::string, std::string> entries;
  std::string diagnostic = "it has no video stream";
  std::ifstream output(output_path);
  for (std::string line; std::getline(output, line); diagnostic = line) {
    const std::size_t separator = line.find('=');
    entries.emplace(line.substr(0, separator), line.substr(separator + 1));
  }
  if (diagnostic.starts_with("/usr/bin/env:")) {
    return make_error("ffprobe is not on PATH; install the package ffmpeg");
  }
  const std::string_view count_text = entries[count_key];
  std::int64_t frame_count = 0;
  std::from_chars(count_text.begin(), count_text.end(), frame_count);
  if (frame_count < 1 || frame_count > kMaxFrameCount) return make_error("{}", diagnostic);
  const std::string& average = entries["avg_frame_rate"];
  return parse_frame_rate(average == "0/0" ? entries["r_frame_rate"] : average)
      .map([&](FrameRate rate) { return SourceTiming{frame_count, rate}; });
}

}  // namespace

Result<SourceTiming> probe_timing(const std::filesystem::path& path) {
  if (auto timing = run_ffprobe(path, "-nocount_packets", "nb_frames")) return timing;
  // Matroska, MXF and images have no frame count in their headers.
  return run_ffprobe(path, "-count_packets", "nb_read_packets");
}

}  // namespace cuelock
