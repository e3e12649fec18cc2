#pragma once

#include "staging/version_builder.h"
#include "transfer/push_chain.h"
#include "transfer/push_protocol.h"

namespace cuelock {

/// The changes of one push. Without any, it distributes the base version.
struct PushRequest {
  std::filesystem::path source_directory;
  SourceFiles files;
  std::vector<std::string> removed_assets;
  /// These return to their earlier content, and the base is then the active version.
  std::vector<std::string> restored_assets;
  /// If set, the version has exactly its assets.
  std::shared_ptr<const ChunkReader> replacement;
  /// For each host.
  std::int64_t bytes_per_second = RateLimiter::kUnlimitedRate;
  ActivationState activation;
};

struct PushResult {
  MediaVersion version;
  MediaVersion base_version;
  AssetChanges changes;
  std::vector<SkippedFile> superseded_files;
  std::vector<PushHost> hosts;
};

/// Builds a version, installs it for `local_player` and sends it to every reachable endpoint.
/// `config.hosts` must be current. An Error is due to `request`, and changes nothing. Throws
/// std::runtime_error for other failures; repeating the call then resumes it.
[[nodiscard]] Result<PushResult> push_media(const ClusterConfig& config, NodeId local_player,
                                            const PushRequest& request,
                                            const StreamOpener& open_stream,
                                            const MediaProgressHandler& report_progress);

}  // namespace cuelock
