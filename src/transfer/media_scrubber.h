#pragma once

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

 private:
  void run_repairs();
  /// Tries every damaged extent once, and returns the last error.
  [[nodiscard]] Result<> repair_extents();

  const ChunkReader& reader_;
  const RateLimiter repair_limiter_;
  StopSignal stop_;
  Notifier damage_found_;
  ChunkClient client_;
  ExtentBuffer buffer_;
  VerificationPass pass_;
  std::jthread repair_thread_;
};

}  // namespace cuelock
