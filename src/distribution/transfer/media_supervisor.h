#pragma once

#include <map>
#include <set>

#include "media/media_cache.h"
#include "transfer/chunk_server.h"
#include "transfer/media_scrubber.h"

namespace cuelock {

/// Everything that a player does with media off the frame thread: it opens staged versions, scrubs
/// the selected one, serves peers and publishes the status.
class MediaSupervisor {
 public:
  /// `on_change` is called from other threads when frames become available or the phase changes.
  /// Throws std::system_error.
  MediaSupervisor(const ClusterConfig& config, NodeId player, PeerNetwork network,
                  const HostBudget& budget, MediaLibrary& library, std::function<void()> on_change);
  ~MediaSupervisor() { stop_.request_stop(); }

  /// For one MediaCache, which this object must outlive.
  [[nodiscard]] MediaCache::Callbacks make_cache_callbacks();

 private:
  void run_supervisor();
  /// Null if the version has no valid manifest on this host.
  ChunkReader* open_version(MediaVersion version);
  void add_reader(MediaVersion version);
  void activate_reader(ChunkReader* reader);
  [[nodiscard]] std::vector<MediaVersion> list_staged_versions();
  /// Whether no file is missing or too short. Starts the repair of those of the active version.
  [[nodiscard]] bool check_files(const ChunkReader& reader);
  [[nodiscard]] MediaStatus collect_status(MediaVersion version) const;
  void repair_for_playback(const ChunkReader& reader, ChunkId chunk);

  const ClusterConfig& config_;
  const NodeConfig& node_;
  const PeerNetwork network_;
  const HostBudget& budget_;
  HostBudget::Schedules& schedules_;
  MediaLibrary& library_;
  const std::function<void()> on_change_;
  /// For a player with its own verification rate.
  Schedule private_schedule_;
  StopSignal stop_;
  ChunkServer server_;
  ChunkClient playback_client_;

  // Used only by the supervisor thread.
  ChunkReader* active_reader_ = nullptr;
  std::set<MediaVersion> logged_versions_;
  /// Until when each version counts as having all its files.
  std::map<MediaVersion, LocalTime> file_check_times_;

  /// Held to replace `scrubber_`, and to use it from another thread than the supervisor's.
  std::mutex scrubber_mutex_;
  std::unique_ptr<MediaScrubber> scrubber_;
  std::jthread thread_;
};

}  // namespace cuelock
