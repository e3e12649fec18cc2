#include "verify/recording/media_digests.h"

#include <bit>

#include "base/hash.h"
#include "config/media_versions.h"

namespace cuelock::verify {

VersionDigests::VersionDigests(const ClusterConfig& config, Manifest manifest)
    : config_(config),
      manifest_(std::move(manifest)),
      players_(config.rig.list_nodes(Role::kPlayer)),
      layout_(manifest_) {
  cache_.resize(std::min(std::bit_ceil(layout_.count_chunks()), kMaxCachedChunkCount));
}

std::uint64_t VersionDigests::get_digest(MediaPosition position) {
  if (position.asset.value >= manifest_.assets.size() ||
      position.frame >= manifest_.assets[position.asset.value].frame_count) {
    error_ = Error{fmt::format("the manifest lacks frame {} of asset {}, which the cue log plays",
                               position.frame, position.asset.value)};
    return 0;
  }
  const auto [chunk, offset] = manifest_.locate_frame(position);
  const auto table_index = layout_.get_table_index(chunk);
  CachedChunk& cached = cache_[table_index & (cache_.size() - 1)];
  if (cached.table_index != table_index && !error_) {
    cached.table_index = table_index;
    load_chunk(chunk, cached);
  }
  return cached.digests[offset / kMediaFrameBytes];
}

void VersionDigests::load_chunk(ChunkId chunk, CachedChunk& cached) {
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

Result<> VersionDigests::read_from_current_player(ChunkId chunk) {
  if (!reader_) {
    auto reader = open_media_version(config_, players_[player_index_], manifest_.compute_version());
    if (!reader) return tl::unexpected(reader.error());
    reader_ = std::move(*reader);
  }
  return reader_->read_chunk(chunk, *buffer_);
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

}  // namespace cuelock::verify
