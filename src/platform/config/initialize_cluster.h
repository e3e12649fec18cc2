#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "config/cluster_config.h"
#include "config/cluster_file.h"
#include "model/show.h"

namespace cuelock {

/// Every sample asset has at least this many frames.
inline constexpr std::int64_t kMinSampleFrameCount = 600;

/// journal/default-pairs.md has the measurements. `packaging/cuelock-trial` repeats this number.
inline constexpr std::size_t kMaxDefaultPairSurfaceCount = 32;

/// The options of `cuelock init`.
struct InitOptions {
  std::size_t surface_count = 48;
  /// Empty for "surface-0" and up, or `surface_count` names.
  std::vector<std::string> surface_names;
  std::size_t voter_count = kMaxVoterCount;
  /// By default one pair per kMaxDefaultPairSurfaceCount surfaces.
  std::optional<std::size_t> sink_count;
  std::size_t rack_count = 3;
  FrameRate frame_rate;
  std::size_t asset_count = 16;
  /// The total size of the sample assets. It is rounded up to whole frames and to their minimum.
  std::uint64_t media_bytes = 0;
  /// If set, an existing directory to which `media` in the cluster directory is a symbolic link.
  std::filesystem::path media_link_target;
  /// By default the smallest lead of at least 3 frames and 50 ms.
  std::optional<std::int64_t> lead_frames;
  std::int64_t render_window_us = 0;
  std::int64_t decode_us = kDefaultDecodeUs;
  std::size_t spare_count = 0;
  std::size_t network_count = 1;
  /// The settings, surfaces and hosts of a rig file, in place of those above.
  std::optional<ClusterConfig> layout;
  /// For the sample show.
  std::vector<SurfaceGroup> surface_groups;
  /// Polled by several threads while the media is written. A result of true fails the call.
  std::function<bool()> is_interrupted;

  [[nodiscard]] std::size_t get_sink_count() const {
    return sink_count.value_or(2 * (((surface_count - 1) / kMaxDefaultPairSurfaceCount) + 1));
  }
};

[[nodiscard]] std::string generate_cluster_id();

/// Creates a cluster whose nodes all run on this machine, and returns its loaded configuration.
/// `directory` must be missing or empty, and is left that way on failure.
[[nodiscard]] Result<ClusterConfig> initialize_cluster(const std::filesystem::path& directory,
                                                       const InitOptions& options);

}  // namespace cuelock
