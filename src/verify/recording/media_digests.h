#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "media/chunk_reader.h"
#include "model/devices.h"

namespace cuelock::verify {

/// Hashes the frames of one media version from any player's copy that matches its manifest.
class VersionDigests {
 public:
  /// `config` must outlive this object.
  VersionDigests(const ClusterConfig& config, Manifest manifest);

  /// The result is meaningless once `get_error` returns an error.
  std::uint64_t get_digest(MediaPosition position);
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  /// 34 MiB of digests for 16 GiB of media.
  static constexpr std::uint64_t kMaxCachedChunkCount = std::uint64_t{1} << 18U;

  struct CachedChunk {
    std::uint64_t table_index = UINT64_MAX;
    std::array<std::uint64_t, kFramesPerChunk> digests{};
  };

  void load_chunk(ChunkId chunk, CachedChunk& cached);
  [[nodiscard]] Result<> read_from_current_player(ChunkId chunk);

  const ClusterConfig& config_;
  Manifest manifest_;
  std::vector<NodeId> players_;
  std::size_t player_index_ = 0;
  std::unique_ptr<ChunkReader> reader_;
  std::unique_ptr<ChunkBuffer> buffer_ = std::make_unique<ChunkBuffer>();
  ChunkLayout layout_;
  std::vector<CachedChunk> cache_;  ///< Direct-mapped; its size is a power of two.
  std::optional<Error> error_;
};

/// Hashes the frames of every media version, whose manifest it reads on first use.
class MediaDigests {
 public:
  /// `config` must outlive this object.
  explicit MediaDigests(const ClusterConfig& config) : config_(config) {}

  /// The result is meaningless once `get_error` returns an error.
  std::uint64_t get_digest(MediaPosition position);
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  const ClusterConfig& config_;
  std::map<MediaVersion, VersionDigests> versions_;
  std::optional<Error> error_;
};

}  // namespace cuelock::verify
