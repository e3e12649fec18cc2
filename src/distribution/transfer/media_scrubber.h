#pragma once

#include <set>

#include "media/verification_pass.h"
#include "transfer/chunk_client.h"

namespace cuelock {

/// Runs the verification pass of one version, and repairs its damage on another thread, so that an
/// unreachable peer does not delay the pass.
class MediaScrubber {
 public:
  MediaScrubber(const ChunkReader& reader, const PeerNetwork& network, RateLimiter verify_limiter,
                RateLimiter repair_limiter);
  ~MediaScrubber() { stop_.request_stop(); }

  /// The result has no `staged_versions`. Thread-safe.
  [[nodiscard]] MediaStatus get_status() const;
  /// Adds damage that arose after the pass read the chunk. Ignores other versions. Thread-safe.
  void report_damage(MediaVersion version, ChunkId chunk);
  /// Checks and repairs the whole file of `asset` again. Thread-safe.
  void recheck_asset(AssetId asset);

 private:
  void run_repairs();
  /// Tries every damaged extent and all those of `assets` once, and returns the last error.
  [[nodiscard]] Result<> repair_extents(const std::set<AssetId>& assets);
  /// Replaces `rechecked_assets_` with the queued ones. Returns whether there are any.
  bool take_queued_assets();

  const ChunkReader& reader_;
  const RateLimiter repair_limiter_;
  StopSignal stop_;
  Notifier damage_found_;
  ChunkClient client_;
  ExtentBuffer buffer_;
  mutable std::mutex recheck_mutex_;
  std::set<AssetId> queued_assets_;
  /// Written only by the repair thread.
  std::set<AssetId> rechecked_assets_;
  VerificationPass pass_;
  std::jthread repair_thread_;
};

}  // namespace cuelock
