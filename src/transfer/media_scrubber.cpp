#include "transfer/media_scrubber.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "system/background_priority.h"

namespace cuelock {
namespace {

/// The interval doubles after each round that leaves damage.
constexpr Duration kMinRetryInterval = 100ms;
constexpr Duration kMaxRetryInterval = 5s;

}  // namespace

MediaScrubber::MediaScrubber(const ChunkReader& reader, const PeerNetwork& network,
                             RateLimiter verify_limiter, RateLimiter repair_limiter)
    : reader_(reader),
      repair_limiter_(repair_limiter),
      client_(network, ChunkClient::Urgency::kBulk, kBulkTransferTimeout, stop_),
      pass_(reader, verify_limiter, [this] { damage_found_.notify(); }),
      repair_thread_([this] { run_repairs(); }) {}

MediaStatus MediaScrubber::get_status() const {
  MediaStatus status = pass_.get_status();
  status.repaired_chunk_count = client_.get_repaired_chunk_count();
  return status;
}

void MediaScrubber::report_damage(MediaVersion version, ChunkId chunk) {
  if (version != reader_.get_version()) return;
  const std::size_t index = reader_.get_layout().get_extent_index(chunk);
  if (!pass_.is_damaged(index)) pass_.update_extent(index, 1);
}

void MediaScrubber::run_repairs() {
  enter_background("media-repair", BackgroundPriority::kLow);
  Duration retry_interval = 0s;
  while (!stop_.wait_for(retry_interval)) {
    damage_found_.consume_notifications();
    if (const Result<> result = repair_extents()) {
      retry_interval = 0s;
      std::ignore = stop_.wait_for_events(damage_found_.get_descriptor(), POLLIN, 1h);
    } else {
      if (retry_interval == 0s) spdlog::error("{}; retrying", result.error().message);
      retry_interval = std::clamp(2 * retry_interval, kMinRetryInterval, kMaxRetryInterval);
    }
  }
}

Result<> MediaScrubber::repair_extents() {
  Result<> result;
  for (std::size_t index = 0; index < reader_.get_layout().count_extents(); ++index) {
    if (!pass_.is_damaged(index)) continue;
    const Extent extent = reader_.get_layout().get_extent(index);
    if (!repair_limiter_.acquire_bytes(extent.size, stop_)) return {};
    Result<> failure = make_error("{} is damaged again after its repair",
                                  reader_.get_path(extent.first.asset).string());
    // Playback, or a player that shares the file, may have repaired some chunks since the pass.
    for (const Extent& run : extent.list_runs(reader_.check_extent(extent, buffer_))) {
      if (auto repair = client_.repair_extent(reader_, run); !repair) failure = std::move(repair);
    }
    const ChunkMask damage = reader_.check_extent(extent, buffer_);
    pass_.update_extent(index, damage.count());
    if (damage.any()) result = std::move(failure);
  }
  return result;
}

}  // namespace cuelock
