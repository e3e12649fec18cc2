#include "media/extent.h"

#include <algorithm>

namespace cuelock {

std::vector<Extent> Extent::list_runs(ChunkMask mask) const {
  std::vector<Extent> runs;
  for (std::size_t index = 0; index < count_chunks(); ++index) {
    if (!mask[index]) continue;
    if (index == 0 || !mask[index - 1]) runs.push_back({{first.asset, first.index + index}});
    runs.back().size += std::min(kChunkBytes, size - (index * kChunkBytes));
  }
  return runs;
}

ChunkLayout::ChunkLayout(const Manifest& manifest) {
  for (const MediaAsset& asset : manifest.assets) {
    sizes_.push_back(asset.size);
    first_chunks_.push_back(count_chunks() + ((asset.size + kChunkBytes - 1) / kChunkBytes));
    first_extents_.push_back(count_extents() + ((asset.size + kExtentBytes - 1) / kExtentBytes));
  }
}

bool ChunkLayout::contains(ChunkId chunk) const {
  const std::size_t asset = chunk.asset.value;
  return asset < sizes_.size() && chunk.index < first_chunks_[asset + 1] - first_chunks_[asset];
}

Extent ChunkLayout::get_extent(std::size_t extent_index) const {
  const auto first = std::ranges::upper_bound(first_extents_, extent_index) - 1;
  const AssetId asset(first - first_extents_.begin());
  return make_extent({asset, (extent_index - *first) * kChunksPerExtent}, kChunksPerExtent);
}

Extent ChunkLayout::make_extent(ChunkId first, std::size_t chunk_count) const {
  const std::uint64_t remaining_bytes = sizes_[first.asset.value] - (first.index * kChunkBytes);
  return {first, std::min(chunk_count * kChunkBytes, remaining_bytes)};
}

std::vector<Extent> ChunkLayout::list_extents(AssetId asset) const {
  std::vector<Extent> extents;
  for (ChunkId chunk{asset}; contains(chunk); chunk.index += kChunksPerExtent) {
    extents.push_back(make_extent(chunk, kChunksPerExtent));
  }
  return extents;
}

}  // namespace cuelock
