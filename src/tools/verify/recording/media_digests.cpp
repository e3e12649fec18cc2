#include "verify/recording/media_digests.h"

#include "base/hash.h"
#include "config/media_versions.h"

namespace cuelock::verify {

VersionDigests::VersionDigests(const ClusterConfig& config, Manifest manifest)
    : config_(config),
      manifest_(std::move(manifest)),
      players_(config.rig.list_nodes(Role::kPlayer)),
      layout_(manifest_),
      cache_(layout_.count_extents()) {}

std::uint64_t VersionDigests::get_digest(MediaPosition position) {
  if (position.asset.value >= manifest_.assets.size() ||
      position.frame >= manifest_.assets[position.asset.value].frame_count) {
    error_ = Error{fmt::format("the manifest lacks frame {} of asset {}, which the cue log plays",
                               position.frame, position.asset.value)};
    return 0;
  }
  const auto [chunk, offset] = manifest_.locate_frame(position);
  const auto extent_index = layout_.get_extent_index(chunk);
  if (!cache_[extent_index] || !cache_[extent_index]->is_used) load_extent(extent_index);
  CachedExtent& cached = *cache_[extent_index];
  const auto chunk_index = chunk.index % kChunksPerExtent;
  if (!cached.hashed_chunks[chunk_index] && load_chunk(chunk))
    cached.hash_chunk(chunk_index, {buffer_->data(), buffer_->size()});
  return cached.digests[chunk_index][offset / kMediaFrameBytes];
}

std::string_view VersionDigests::read_frame(MediaPosition position) {
  const auto [chunk, offset] = manifest_.locate_frame(position);
  if (chunks_.size() > kMaxCachedChunkCount) chunks_.clear();
  auto& bytes = chunks_[{chunk.asset, chunk.index}];
  if (bytes.empty()) {
    if (!load_chunk(chunk)) return {};
    bytes.assign(buffer_->data(), buffer_->size());
  }
  return std::string_view(bytes).substr(offset, kMediaFrameBytes);
}

void VersionDigests::CachedExtent::hash_chunk(std::size_t chunk_index, std::string_view bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kMediaFrameBytes) {
    const auto frame = bytes.substr(offset, kMediaFrameBytes);
    digests[chunk_index][offset / kMediaFrameBytes] =
        frame.size() == kMediaFrameBytes
            ? hash_bytes(frame)
            : hash_bytes(std::string(frame).append(kMediaFrameBytes - frame.size(), '\0'));
  }
  hashed_chunks.set(chunk_index);
}

void VersionDigests::CachedExtent::hash_extent(const ChunkReader& reader, const Extent& extent,
                                               ExtentBuffer& buffer) {
  const ChunkMask damage = reader.check_extent(extent, buffer);
  const std::string_view bytes(buffer.get_bytes(extent).data(), extent.size);
  for (std::size_t index = 0; index < extent.count_chunks(); ++index) {
    if (!damage[index]) hash_chunk(index, bytes.substr(index * kChunkBytes, kChunkBytes));
  }
}

std::shared_ptr<VersionDigests::CachedExtent> VersionDigests::insert_extent(
    std::size_t extent_index) {
  eviction_queue_.push_back(extent_index);
  if (eviction_queue_.size() > kMaxCachedExtentCount) {
    cache_[eviction_queue_.front()].reset();
    eviction_queue_.pop_front();
  }
  return cache_[extent_index] = std::make_shared<CachedExtent>();
}

void VersionDigests::load_extent(std::size_t extent_index) {
  const Extent extent = layout_.get_extent(extent_index);
  const ChunkId next{extent.first.asset, extent.first.index + kChunksPerExtent};
  // This comes first, because it may evict the extent at `extent_index`.
  if (open_reader() && layout_.contains(next) && !cache_[extent_index + 1]) {
    const auto cached = insert_extent(extent_index + 1);
    cached->is_loading = true;
    read_ahead_thread_.post_task([this, cached, next, reader = reader_] {
      cached->hash_extent(*reader, layout_.make_extent(next, kChunksPerExtent), read_ahead_buffer_);
      cached->is_loading = false;
      cached->is_loading.notify_one();
    });
  }
  if (!cache_[extent_index]) {
    const auto cached = insert_extent(extent_index);
    if (reader_) cached->hash_extent(*reader_, extent, extent_buffer_);
  }
  cache_[extent_index]->is_loading.wait(true);
  cache_[extent_index]->is_used = true;
}

bool VersionDigests::load_chunk(ChunkId chunk) {
  auto result = read_from_current_player(chunk);
  for (std::size_t attempt = 1; !result && attempt < players_.size(); ++attempt) {
    player_index_ = (player_index_ + 1) % players_.size();
    reader_.reset();
    result = read_from_current_player(chunk);
  }
  if (!result)
    error_ = Error{"no player has a valid copy of presented media: " + result.error().message};
  return result.has_value();
}

Result<> VersionDigests::open_reader() {
  if (reader_) return {};
  return open_media_version(config_, players_[player_index_], manifest_.compute_version())
      .map([&](std::unique_ptr<ChunkReader>&& reader) { reader_ = std::move(reader); });
}

Result<> VersionDigests::read_from_current_player(ChunkId chunk) {
  return open_reader().and_then([&] { return reader_->read_chunk(chunk, *buffer_); });
}

std::uint64_t MediaDigests::get_digest(MediaPosition position) {
  if (error_) return 0;
  auto entry = versions_.find(position.version);
  if (entry == versions_.end()) {
    auto manifest = read_version_manifest(config_, position.version);
    if (!manifest) {
      error_ = manifest.error();
      return 0;
    }
    entry = versions_.try_emplace(position.version, config_, *std::move(manifest)).first;
  }
  const auto digest = entry->second.get_digest(position);
  error_ = entry->second.get_error();
  return digest;
}

std::string_view MediaDigests::read_frame(MediaPosition position) {
  get_digest(position);
  if (error_) return {};
  auto& version = versions_.at(position.version);
  const auto frame = version.read_frame(position);
  error_ = version.get_error();
  return frame;
}

}  // namespace cuelock::verify
