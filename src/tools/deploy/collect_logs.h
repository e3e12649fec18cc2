#pragma once

#include <functional>

#include "config/cluster_config.h"

namespace cuelock {

struct CollectedNode {
  std::string name;
  Result<std::uint64_t> byte_count;
  /// It stands for the frame logs of a replaced sink.
  bool is_former_host = false;
};

/// Gives the directory its own `versions` and media. It may change the paths in `archive`.
using MediaWriter = std::function<Result<>(ClusterConfig& archive)>;

enum class CollectionScope : std::uint8_t { kAllPerformances, kLatestPerformance };

/// Copies the logs of a running cluster into a new cluster directory without secrets, which refers
/// to the media of `config`. Fails without the logs of a sink that has no partner, or of every
/// node. Any other unreachable node is only listed. `scope` limits the frame logs.
[[nodiscard]] Result<std::vector<CollectedNode>> collect_logs(
    const ClusterConfig& config, const std::filesystem::path& output_directory,
    const MediaWriter& write_media = {}, CollectionScope scope = CollectionScope::kAllPerformances);

}  // namespace cuelock
