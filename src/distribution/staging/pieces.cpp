#include "staging/pieces.h"

#include <fmt/format.h>
#include <openssl/sha.h>

#include "config/media_versions.h"

namespace cuelock {
namespace {

static_assert(std::has_unique_object_representations_v<ContentId>);

std::filesystem::path get_piece_list_path(const ClusterConfig& config, const Sha256Digest& digest) {
  return config.directory / kVersionsDirectoryName / "pieces" / format_sha256(digest);
}

}  // namespace

Extent get_piece_extent(const Manifest& manifest, AssetId asset, std::size_t piece_index) {
  const std::uint64_t size = manifest.assets[asset.value].size;
  return {{asset, piece_index * kChunksPerPiece},
          std::min(kPieceBytes, size - (piece_index * kPieceBytes))};
}

std::span<const Digest> get_piece_digests(std::span<const Digest> chunk_digests,
                                          std::size_t piece_index) {
  const auto rest =
      chunk_digests.subspan(std::min(piece_index * kChunksPerPiece, chunk_digests.size()));
  return rest.first(std::min(kChunksPerPiece, rest.size()));
}

std::vector<Digest> read_chunk_digests(const ChunkReader& reader, AssetId asset) {
  const std::uint64_t size = reader.get_manifest().assets[asset.value].size;
  std::vector<Digest> digests((size + kChunkBytes - 1) / kChunkBytes);
  if (!reader.get_table().read_digests({asset}, digests)) digests.clear();
  return digests;
}

Sha256Digest compute_sha256(std::string_view bytes) {
  Sha256Digest digest{};
  ::SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

std::string format_sha256(const Sha256Digest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Digest compute_fingerprint(std::span<const Digest> chunk_digests) {
  return compute_digest(
      {reinterpret_cast<const char*>(chunk_digests.data()), chunk_digests.size_bytes()});
}

std::string_view view_content_ids(std::span<const ContentId> ids) {
  return {reinterpret_cast<const char*>(ids.data()), ids.size_bytes()};
}

std::vector<ContentId> copy_content_ids(std::string_view bytes) {
  std::vector<ContentId> ids(bytes.size() / sizeof(ContentId));
  bytes.copy(reinterpret_cast<char*>(ids.data()), ids.size() * sizeof(ContentId));
  return ids;
}

std::optional<PieceList> read_piece_list(const ClusterConfig& config, const ContentId& file) {
  const auto bytes = read_file(get_piece_list_path(config, file.sha256));
  if (!bytes || compute_sha256(*bytes) != file.sha256) return std::nullopt;
  return copy_content_ids(*bytes);
}

Sha256Digest write_piece_list(const ClusterConfig& config, const PieceList& pieces) {
  const Sha256Digest digest = compute_sha256(view_content_ids(pieces));
  // Neither synced nor atomic: every writer has the same bytes, and every reader verifies them.
  const auto file = create_media_file(get_piece_list_path(config, digest));
  write_at(file, 0, view_content_ids(pieces));
  std::filesystem::resize_file(get_piece_list_path(config, digest),
                               view_content_ids(pieces).size());
  return digest;
}

}  // namespace cuelock
