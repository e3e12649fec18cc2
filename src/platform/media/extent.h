#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "media/manifest.h"

namespace cuelock {

inline constexpr std::size_t kChunksPerExtent = 64;
inline constexpr std::size_t kExtentBytes = kChunksPerExtent * kChunkBytes;

/// One bit for each chunk of an extent.
using ChunkMask = std::bitset<kChunksPerExtent>;

/// Up to kChunksPerExtent consecutive chunks of one asset: the unit of bulk I/O.
struct Extent {
  ChunkId first;
  std::size_t size = 0;  ///< In bytes.

  [[nodiscard]] std::uint64_t get_offset() const { return first.index * kChunkBytes; }
  [[nodiscard]] std::size_t count_chunks() const { return (size + kChunkBytes - 1) / kChunkBytes; }
  [[nodiscard]] ChunkMask get_all_chunks() const {
    return ChunkMask().set() >> (kChunksPerExtent - count_chunks());
  }
  /// The maximal runs of the chunks that are set in `mask`.
  [[nodiscard]] std::vector<Extent> list_runs(ChunkMask mask) const;
};

/// Numbers the chunks of a manifest, and the extents that tile its assets.
class ChunkLayout {
 public:
  explicit ChunkLayout(const Manifest& manifest);

  [[nodiscard]] std::uint64_t count_chunks() const { return first_chunks_.back(); }
  [[nodiscard]] std::size_t count_extents() const { return first_extents_.back(); }
  [[nodiscard]] bool contains(ChunkId chunk) const;
  /// The index of `chunk` in the chunk table.
  [[nodiscard]] std::uint64_t get_table_index(ChunkId chunk) const {
    return first_chunks_[chunk.asset.value] + chunk.index;
  }
  [[nodiscard]] std::size_t get_extent_index(ChunkId chunk) const {
    return first_extents_[chunk.asset.value] + (chunk.index / kChunksPerExtent);
  }
  [[nodiscard]] Extent get_extent(std::size_t extent_index) const;
  /// The result has fewer than `chunk_count` chunks at the end of the asset.
  [[nodiscard]] Extent make_extent(ChunkId first, std::size_t chunk_count) const;
  [[nodiscard]] std::vector<Extent> list_extents(AssetId asset) const;
  /// The fraction of all extents that are at or before `extent`.
  [[nodiscard]] double get_progress(const Extent& extent) const {
    return static_cast<double>(get_extent_index(extent.first) + 1) /
           static_cast<double>(count_extents());
  }

 private:
  // Indexed by AssetId. The prefix sums end with the total.
  std::vector<std::uint64_t> sizes_;
  std::vector<std::uint64_t> first_chunks_{0};
  std::vector<std::size_t> first_extents_{0};
};

}  // namespace cuelock
