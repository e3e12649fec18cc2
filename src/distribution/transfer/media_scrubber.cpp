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
  const std::scoped_lock lock(recheck_mutex_);
  MediaStatus status = pass_.get_status();
  if (!queued_assets_.empty() || !rechecked_assets_.empty()) status.phase = MediaPhase::kRepairing;
  status.repaired_chunk_count = client_.get_repaired_chunk_count();
  return status;
}

void MediaScrubber::report_damage(MediaVersion version, ChunkId chunk) {
  if (version != reader_.get_version()) return;
  const std::size_t index = reader_.get_layout().get_extent_index(chunk);
  if (pass_.is_damaged(index)) return;
  // The file has changed since the pass read it, so the results of its other extents are stale too.
  recheck_asset(chunk.asset);
  pass_.update_extent(index, 1);
}

void MediaScrubber::recheck_asset(AssetId asset) {
  const std::scoped_lock lock(recheck_mutex_);
  queued_assets_.insert(asset);
  damage_found_.notify();
}

bool MediaScrubber::take_queued_assets() {
  const std::scoped_lock lock(recheck_mutex_);
  rechecked_assets_ = std::exchange(queued_assets_, {});
  return !rechecked_assets_.empty();
}

void MediaScrubber::run_repairs() {
  enter_background("media-repair", BackgroundPriority::kLow);
  Duration retry_interval = 0s;
  while (!stop_.wait_for(retry_interval)) {
    damage_found_.consume_notifications();
    const Result<> result = repair_extents(rechecked_assets_);
    const bool has_queued_assets = take_queued_assets();
    if (result) {
      retry_interval = 0s;
      if (has_queued_assets) continue;
      std::ignore = stop_.wait_for_events(damage_found_.get_descriptor(), POLLIN, 1h);
    } else {
      if (retry_interval == 0s) spdlog::error("{}; retrying", result.error().message);
      retry_interval = std::clamp(2 * retry_interval, kMinRetryInterval, kMaxRetryInterval);
    }
  }
}

Result<> MediaScrubber::repair_extents(const std::set<AssetId>& assets) {
  Result<> result;
  for (std::size_t index = 0; index < reader_.get_layout().count_extents(); ++index) {
    if (!pass_.is_damaged(index) && assets.empty()) continue;
    const Extent extent = reader_.get_layout().get_extent(index);
    if (!pass_.is_damaged(index) && !assets.contains(extent.first.asset)) continue;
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
