#include "verify/media_digests.h"

#include <bit>

#include "base/hash.h"

namespace cuelock::verify {

MediaDigests::MediaDigests(const ClusterConfig& config)
    : config_(config), players_(config.rig.list_nodes(Role::kPlayer)), layout_(config.manifest) {
  cache_.resize(std::min(std::bit_ceil(layout_.count_chunks()), kMaxCachedChunkCount));
}

std::uint64_t MediaDigests::get_digest(MediaPosition position) {
  const auto [chunk, offset] = config_.manifest.locate_frame(position);
  const auto table_index = layout_.get_table_index(chunk);
  CachedChunk& cached = cache_[table_index & (cache_.size() - 1)];
  if (cached.table_index != table_index && !error_) {
    cached.table_index = table_index;
    load_chunk(chunk, cached);
  }
  return cached.digests[offset / kMediaFrameBytes];
}

void MediaDigests::load_chunk(ChunkId chunk, CachedChunk& cached) {
  auto result = read_from_current_player(chunk);
  for (std::size_t attempt = 1; !result && attempt < players_.size(); ++attempt) {
    player_index_ = (player_index_ + 1) % players_.size();
    reader_.reset();
    result = read_from_current_player(chunk);
  }
  if (!result) {
    error_ = Error{"no player has a valid copy of presented media: " + result.error().message};
    return;
  }
  const std::string_view bytes(buffer_->data(), buffer_->size());
  for (std::size_t frame = 0; frame < kFramesPerChunk; ++frame) {
    cached.digests[frame] = hash_bytes(bytes.substr(frame * kMediaFrameBytes, kMediaFrameBytes));
  }
}

Result<> MediaDigests::read_from_current_player(ChunkId chunk) {
  if (!reader_) {
    auto reader =
        ChunkReader::open_media(config_.manifest, config_.get_chunk_table_path(),
                                config_.get_node(players_[player_index_]).media_directory);
    if (!reader) return tl::unexpected(reader.error());
    reader_ = std::move(*reader);
  }
  return reader_->read_chunk(chunk, *buffer_);
}

}  // namespace cuelock::verify
