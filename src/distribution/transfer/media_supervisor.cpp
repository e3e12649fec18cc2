#include "transfer/media_supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "config/media_versions.h"
#include "system/background_priority.h"
#include "system/clock.h"
#include "system/descriptor_limit.h"

namespace cuelock {
namespace {

constexpr Duration kPollInterval = 500ms;
/// A check costs a system call per asset, so its interval grows with the assets and the versions.
constexpr Duration kFileCheckIntervalPerAsset = 200us;
constexpr Duration kPlaybackTransferTimeout = 250ms;

void log_status(const MediaStatus& status) {
  spdlog::info(
      "media {} is {}: verified_bytes={} total_bytes={} damaged_chunks={} repaired_chunks={} "
      "staged_versions={}",
      format_media_version(status.version), get_phase_name(status.phase), status.verified_bytes,
      status.total_bytes, status.damaged_chunk_count, status.repaired_chunk_count,
      status.staged_versions.size());
}

}  // namespace

MediaSupervisor::MediaSupervisor(const ClusterConfig& config, NodeId player, PeerNetwork network,
                                 const HostBudget& budget, MediaLibrary& library,
                                 std::function<void()> on_change)
    : config_(config),
      node_(config.get_node(player)),
      network_(std::move(network)),
      budget_(budget),
      schedules_(budget.get_schedules()),
      library_(library),
      on_change_(std::move(on_change)),
      server_(network_, library, {schedules_.upload, schedules_.pause_end, config.repair_rate}),
      playback_client_(network_, ChunkClient::Urgency::kPlayback, kPlaybackTransferTimeout, stop_),
      thread_([this] { run_supervisor(); }) {}

MediaCache::Callbacks MediaSupervisor::make_cache_callbacks() {
  return {.on_loaded = on_change_,
          .report_latency = std::bind_front(&HostBudget::report_latency, &budget_),
          .repair_chunk = std::bind_front(&MediaSupervisor::repair_for_playback, this)};
}

void MediaSupervisor::run_supervisor() {
  enter_background("media-status", BackgroundPriority::kLow);
  raise_descriptor_limit();  // Each staged version keeps its chunk table open.
  Notifier& notifier = library_.get_notifier();
  MediaStatus previous;
  std::optional<MediaVersion> recorded_version;
  while (!stop_.is_requested()) {
    notifier.consume_notifications();
    open_version(library_.get_requested_version());
    const bool has_selection = library_.has_selection();
    const MediaVersion version = library_.get_selected_version();
    // Staging the version again replaces a damaged chunk table.
    if (previous.phase == MediaPhase::kRepairing && active_reader_->get_table().is_unlinked()) {
      add_reader(previous.version);
    }
    if (ChunkReader* const reader = open_version(version); reader != active_reader_) {
      activate_reader(reader);
    }
    MediaStatus status = collect_status(version);
    status.staged_versions = list_staged_versions();
    library_.publish_status(status);
    if (status.version != previous.version || status.phase != previous.phase ||
        status.staged_versions != previous.staged_versions) {
      log_status(status);
      on_change_();
    }
    if (has_selection && std::exchange(recorded_version, version) != version)
      record_active_version(config_, version);
    previous = std::move(status);
    std::ignore = stop_.wait_for_events(notifier.get_descriptor(), POLLIN, kPollInterval);
  }
}

ChunkReader* MediaSupervisor::open_version(MediaVersion version) {
  if (library_.find_reader(version) == nullptr) add_reader(version);
  return library_.find_reader(version);
}

void MediaSupervisor::add_reader(MediaVersion version) {
  if (auto reader = open_media_version(config_, node_.id, version)) {
    library_.add_reader(*std::move(reader));
    on_change_();
  } else if (logged_versions_.insert(version).second) {
    spdlog::error("cannot open media {}: {}", format_media_version(version),
                  reader.error().message);
  }
}

void MediaSupervisor::activate_reader(ChunkReader* reader) {
  if (active_reader_ != nullptr) active_reader_->close_files();
  active_reader_ = reader;
  if (reader != nullptr) reader->open_files();
  // After the swap, this joins the previous scrubber's threads outside the mutex.
  std::unique_ptr<MediaScrubber> scrubber;
  if (reader != nullptr && node_.verify_media) {
    scrubber = std::make_unique<MediaScrubber>(
        *reader, network_,
        RateLimiter(node_.verify_rate ? private_schedule_ : schedules_.verification,
                    schedules_.pause_end, node_.verify_rate.value_or(config_.verify_rate)),
        RateLimiter(schedules_.download, schedules_.pause_end, config_.repair_rate));
  }
  const std::scoped_lock lock(scrubber_mutex_);
  scrubber_.swap(scrubber);
}

std::vector<MediaVersion> MediaSupervisor::list_staged_versions() {
  std::vector<MediaVersion> versions = list_media_versions(config_);
  const Duration interval_per_asset = kFileCheckIntervalPerAsset * std::ssize(versions);
  const LocalTime now = read_monotonic_clock();
  std::erase_if(versions, [&](MediaVersion version) {
    LocalTime& check_time = file_check_times_.try_emplace(version, kDistantPast).first->second;
    if (now < check_time) return false;
    if (stop_.is_requested()) return true;
    // Playback must not wait until every version has been checked.
    open_version(library_.get_requested_version());
    const ChunkReader* const reader = open_version(version);
    if (reader == nullptr || !check_files(*reader)) return true;
    check_time = now + interval_per_asset * std::ssize(reader->get_manifest().assets);
    return false;
  });
  return versions;
}

bool MediaSupervisor::check_files(const ChunkReader& reader) {
  const std::vector<AssetId> incomplete_assets = reader.list_incomplete_assets();
  // In the other phases the pass or a repair may be about to complete these files.
  if (&reader == active_reader_ && scrubber_ &&
      scrubber_->get_status().phase == MediaPhase::kVerified) {
    for (const AssetId asset : incomplete_assets) scrubber_->recheck_asset(asset);
  }
  return incomplete_assets.empty();
}

MediaStatus MediaSupervisor::collect_status(MediaVersion version) const {
  MediaStatus status{.version = version, .phase = MediaPhase::kMissing};
  if (scrubber_) {
    status = scrubber_->get_status();
  } else if (active_reader_ != nullptr) {
    // The pass is disabled. Nothing is pending, and `verified_bytes` shows that nothing was read.
    status.phase = MediaPhase::kVerified;
    status.total_bytes = static_cast<std::int64_t>(active_reader_->get_manifest().count_bytes());
  }
  status.repaired_chunk_count += playback_client_.get_repaired_chunk_count();
  return status;
}

void MediaSupervisor::repair_for_playback(const ChunkReader& reader, ChunkId chunk) {
  std::ignore = playback_client_.repair_extent(reader, reader.get_layout().make_extent(chunk, 1));
  // The scrubber checks the neighbouring chunks, and retries and reports a failed repair.
  const std::scoped_lock lock(scrubber_mutex_);
  if (scrubber_) scrubber_->report_damage(reader.get_version(), chunk);
}

}  // namespace cuelock
