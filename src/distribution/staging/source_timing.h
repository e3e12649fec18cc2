#pragma once

// The two sources of a file's length and frame rate: a CSV table and ffprobe.

#include <filesystem>
#include <map>
#include <set>

#include "base/frame_rate.h"

namespace cuelock {

struct SourceTiming {
  std::int64_t frame_count = 0;
  FrameRate frame_rate;

  bool operator==(const SourceTiming&) const = default;
};

/// Keyed by the path relative to the source directory, in NFC.
using TimingTable = std::map<std::string, SourceTiming>;

/// Every row must name one of `files`. An error names the row and the column.
[[nodiscard]] Result<TimingTable> read_timing_table(const std::filesystem::path& path,
                                                    const std::set<std::string>& files);

/// Runs `ffprobe` from PATH on the first video stream of a file.
[[nodiscard]] Result<SourceTiming> probe_timing(const std::filesystem::path& path);

}  // namespace cuelock
