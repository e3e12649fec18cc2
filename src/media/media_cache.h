#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "media/chunk_reader.h"
#include "model/devices.h"
#include "system/worker_thread.h"

namespace cuelock {

/// A least-recently-used cache of verified chunks, for use by one thread. A miss that the page
/// cache can serve is loaded at once; any other goes to a loader thread.
class MediaCache final : public MediaSource {
 public:
  /// 2 MiB.
  static constexpr std::size_t kDefaultCapacity = 128;
  /// Bounds the time that misses add to one poll to about 1 ms.
  static constexpr std::size_t kMaxInlineLoadsPerPoll = 64;
  /// The minimum time between two attempts to load a corrupt or missing chunk.
  static constexpr Duration kRetryInterval = 1s;

  /// The loader thread calls `on_loaded` when its queue becomes empty, if a load has succeeded.
  /// `capacity` is in chunks.
  MediaCache(std::unique_ptr<ChunkReader> reader, std::function<void()> on_loaded,
             std::size_t capacity = kDefaultCapacity);

  /// The host calls this before each poll of the player. Chunks requested since the last call are
  /// never evicted, so one poll gets at most `capacity` different chunks.
  void begin_poll(LocalTime now);

  std::optional<std::string_view> request_frame(MediaPosition position) override;

 private:
  enum class State : std::uint8_t { kEmpty, kLoading, kValid, kFailed };

  /// The loader thread owns `bytes` while the state is kLoading, and touches no other field.
  struct Slot {
    std::atomic<State> state = State::kEmpty;

    std::uint64_t last_poll = 0;
    LocalTime retry_time;
    std::unique_ptr<ChunkBuffer> bytes;
  };

  /// Returns null if every slot is loading or was used in this poll.
  Slot* find_or_allocate_slot(ChunkId chunk);
  void start_load(ChunkId chunk, Slot& slot);
  void load_in_background(ChunkId chunk, Slot& slot);

  const std::unique_ptr<ChunkReader> reader_;
  const std::function<void()> on_loaded_;
  std::vector<Slot> slots_;
  /// The chunk in each slot. With cold CPU caches, scanning this is faster than a hash table.
  std::vector<std::uint32_t> table_indexes_;
  LocalTime now_;
  std::uint64_t poll_number_ = 1;
  std::size_t inline_load_count_ = 0;
  std::atomic<std::size_t> queued_load_count_ = 0;

  // Used only by the loader thread.
  bool has_unannounced_chunk_ = false;
  std::set<AssetId> logged_assets_;

  WorkerThread loader_{"media-loader"};
};

}  // namespace cuelock
