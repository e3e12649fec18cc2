#pragma once

#include "staging/stage_media.h"
#include "transfer/push_protocol.h"

namespace cuelock {

/// The media versions on the operator's machine, in the media directory of `local_player`. The
/// arguments must outlive it. Methods throw std::runtime_error.
class LocalMedia {
 public:
  LocalMedia(const ClusterConfig& config, NodeId local_player, std::int64_t bytes_per_second,
             const StreamOpener& open_stream, const MediaProgressHandler& report_progress);

  /// Fetches `version` if this machine lacks it. Returns false if no host has it.
  bool obtain_version(MediaVersion version);

 protected:
  [[nodiscard]] FileDescriptor wait_for_lock() const;
  [[nodiscard]] RateLimiter make_limiter();

  const ClusterConfig& config_;
  /// Without replacements: the media belongs to a host, whichever node runs there.
  ClusterConfig local_config_ = config_;
  const NodeId local_player_;
  const StreamOpener& open_stream_;
  const MediaProgressHandler& report_progress_;
  /// The players and spares, in the order of a push.
  std::vector<NodeId> media_endpoints_;
  StopSignal stop_;

 private:
  const std::int64_t bytes_per_second_;
  HostBudget budget_{config_.get_budget_path()};
  Schedule schedule_;
};

/// From 0 to 1.
[[nodiscard]] double get_installed_fraction(const InstallProgress& progress);

}  // namespace cuelock
