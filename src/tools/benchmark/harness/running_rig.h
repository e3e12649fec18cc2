#pragma once

// What a benchmark needs from a rig that it did not start. It requires an empty stage, and empties
// it again. Its cues change nothing but layers.

#include "client/cluster_client.h"

namespace cuelock {

/// Fails if the consoles of a benchmark cannot use the rig in `directory`.
[[nodiscard]] Result<ClusterConfig> load_rig_config(const std::filesystem::path& directory);

/// Fails if a voter's `status` shows a started performance, a list in progress or rolling timecode.
[[nodiscard]] Result<> check_no_show(const NodeStatus& status);
/// Also fails without a leader, and if a surface has a picture.
[[nodiscard]] Result<> check_rig_is_idle(const ClusterConfig& config);

/// `config` with the assets of the active media version.
[[nodiscard]] Result<ClusterConfig> select_active_media(ClusterConfig config);

/// Unique among the runs on one rig, which remembers request ids until the performance ends.
[[nodiscard]] std::string generate_request_prefix();

/// Empties the stage once, however the run ends.
class StageGuard {
 public:
  /// `config` must outlive the guard.
  explicit StageGuard(const ClusterConfig& config) : config_(config) {}
  StageGuard(const StageGuard&) = delete;
  StageGuard& operator=(const StageGuard&) = delete;
  ~StageGuard();

  /// Stops every layer of every surface, waits until the outputs are empty, and returns a sentence
  /// that says what state the stage is in.
  [[nodiscard]] std::string clear_stage();

 private:
  const ClusterConfig& config_;
  bool is_cleared_ = false;
};

}  // namespace cuelock
