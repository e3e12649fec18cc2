#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "media/media_library.h"
#include "media/region_store.h"
#include "model/devices.h"
#include "system/worker_thread.h"

namespace cuelock {

/// A least-recently-used cache of verified chunks, for use by one thread. A miss that the page
/// cache can serve is loaded at once; any other, and any of a region, goes to a loader thread.
class MediaCache final : public MediaSource {
 public:
  /// 2 MiB.
  static constexpr std::size_t kDefaultCapacity = 128;
  /// Bounds the time that misses add to one poll to about 1 ms.
  static constexpr std::size_t kMaxInlineLoadsPerPoll = 64;
  /// The minimum time between two attempts to load a corrupt or missing chunk.
  static constexpr Duration kRetryInterval = 250ms;
  /// A queued chunk is not loaded once the polls of this long have not requested it.
  static constexpr Duration kRequestLifetime = 50ms;
  /// Keeps most slots available for intact chunks while no peer answers.
  static constexpr std::size_t kMaxQueuedRepairCount = 48;

  /// The cache's own threads call these.
  struct Callbacks {
    /// Chunks have become available.
    std::function<void()> on_loaded;
    /// Receives the duration of each read that may have waited for the disk.
    std::function<void(Duration)> report_latency;
    /// Tries to replace a damaged chunk on disk. It may block, and delays no other load.
    std::function<void(const ChunkReader&, ChunkId)> repair_chunk;
  };

  /// `capacity` is in chunks.
  MediaCache(MediaLibrary& library, Callbacks callbacks,
             const std::filesystem::path& media_directory, std::size_t capacity = kDefaultCapacity);
  ~MediaCache() override { stopping_ = true; }

  /// The host calls this before each poll of the player. Chunks requested since the last call are
  /// never evicted, so one poll gets at most `capacity` different chunks.
  void begin_poll(LocalTime now);

  /// Returns nothing for a position that its version does not contain.
  std::optional<std::string_view> request_frame(MediaPosition position) override;
  void select_version(MediaVersion version) override { library_.select_version(version); }
  [[nodiscard]] MediaStatus get_status() const override { return library_.get_status(); }

 private:
  enum class State : std::uint8_t { kEmpty, kLoading, kValid, kFailed };

  /// A background thread owns `bytes` while the state is kLoading, and touches only atomics.
  struct Slot {
    std::atomic<State> state = State::kEmpty;
    std::atomic<LocalTime> request_time;

    MediaVersion version;
    /// The valid part of each frame in `bytes`.
    Region region;
    std::uint64_t last_poll = 0;
    LocalTime retry_time;
    std::unique_ptr<ChunkBuffer> bytes;
  };

  /// Returns null if every slot is loading or was used in this poll.
  Slot* find_or_allocate_slot(const ChunkReader& reader, ChunkId chunk, const Region& region);
  void start_load(ChunkReader& reader, ChunkId chunk, Slot& slot);
  void load_in_background(ChunkReader& reader, ChunkId chunk, Slot& slot);
  void repair_in_background(ChunkReader& reader, ChunkId chunk, Slot& slot);

  MediaLibrary& library_;
  const Callbacks callbacks_;
  std::vector<Slot> slots_;
  /// The chunk in each slot. With cold CPU caches, scanning this is faster than a hash table.
  std::vector<std::uint32_t> table_indexes_;
  LocalTime now_;
  std::atomic<LocalTime> previous_poll_time_;
  std::uint64_t poll_number_ = 1;
  std::size_t inline_load_count_ = 0;
  std::atomic<std::size_t> queued_load_count_ = 0;
  std::atomic<std::size_t> queued_repair_count_ = 0;
  std::atomic<bool> stopping_ = false;

  // Used only by the loader thread.
  bool has_unannounced_chunk_ = false;
  std::set<std::pair<MediaVersion, AssetId>> logged_assets_;
  RegionStore regions_;

  WorkerThread repairer_{"media-urgent"};
  WorkerThread loader_{"media-loader"};
};

}  // namespace cuelock
