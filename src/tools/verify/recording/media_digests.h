#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "media/chunk_reader.h"
#include "model/devices.h"
#include "system/worker_thread.h"

namespace cuelock::verify {

/// Hashes the frames of one media version from any player's copy that matches its manifest.
class VersionDigests {
 public:
  /// `config` must outlive this object.
  VersionDigests(const ClusterConfig& config, Manifest manifest);

  /// The result is meaningless once `get_error` returns an error.
  std::uint64_t get_digest(MediaPosition position);
  /// Requires that `get_digest` has succeeded for `position`. The result is valid until the next
  /// call.
  std::string_view read_frame(MediaPosition position);
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  /// Enough for a different clip on every surface.
  static constexpr std::size_t kMaxCachedChunkCount = 256;
  /// 96 MiB of digests for 48 GiB of media.
  static constexpr std::size_t kMaxCachedExtentCount = (std::size_t{48} << 30U) / kExtentBytes;

  struct CachedExtent {
    /// While it is set, the read-ahead thread owns `hashed_chunks` and `digests`.
    std::atomic<bool> is_loading = false;
    bool is_used = false;
    ChunkMask hashed_chunks;
    std::array<std::array<std::uint64_t, kFramesPerChunk>, kChunksPerExtent> digests{};

    /// A short last frame is padded with zeros.
    void hash_chunk(std::size_t chunk_index, std::string_view bytes);
    /// Hashes the chunks that are valid in the copy of `reader`.
    void hash_extent(const ChunkReader& reader, const Extent& extent, ExtentBuffer& buffer);
  };

  std::shared_ptr<CachedExtent> insert_extent(std::size_t extent_index);
  /// Also starts reading the next extent of the asset.
  void load_extent(std::size_t extent_index);
  /// Reads into `buffer_`, and tries the copy of every player.
  [[nodiscard]] bool load_chunk(ChunkId chunk);
  [[nodiscard]] Result<> open_reader();
  [[nodiscard]] Result<> read_from_current_player(ChunkId chunk);

  const ClusterConfig& config_;
  Manifest manifest_;
  std::vector<NodeId> players_;
  std::size_t player_index_ = 0;
  std::shared_ptr<ChunkReader> reader_;
  std::unique_ptr<ChunkBuffer> buffer_ = std::make_unique<ChunkBuffer>();
  ExtentBuffer extent_buffer_;
  ChunkLayout layout_;
  std::vector<std::shared_ptr<CachedExtent>> cache_;  ///< By extent index.
  std::deque<std::size_t> eviction_queue_;
  /// By asset and chunk index.
  std::map<std::pair<AssetId, std::int64_t>, std::string> chunks_;
  std::optional<Error> error_;
  ExtentBuffer read_ahead_buffer_;
  WorkerThread read_ahead_thread_{"read-ahead"};
};

/// Hashes the frames of every media version, whose manifest it reads on first use.
class MediaDigests {
 public:
  /// `config` must outlive this object.
  explicit MediaDigests(const ClusterConfig& config) : config_(config) {}

  /// The result is meaningless once `get_error` returns an error.
  std::uint64_t get_digest(MediaPosition position);
  /// The result is valid until the next call, and empty after an error.
  std::string_view read_frame(MediaPosition position);
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  const ClusterConfig& config_;
  std::map<MediaVersion, VersionDigests> versions_;
  std::optional<Error> error_;
};

}  // namespace cuelock::verify
