#pragma once

// A push transfers files in pieces. SHA-256 protects what comes from the network: each piece has a
// digest in its file's piece list, and each list has one in the push record. A fingerprint is
// derived from the chunk table, so it finds equal content in any local version without reading it.

#include <optional>

#include "config/cluster_config.h"
#include "media/chunk_reader.h"

namespace cuelock {

inline constexpr std::size_t kChunksPerPiece = 16;
inline constexpr std::size_t kPieceBytes = kChunksPerPiece * kChunkBytes;

using Sha256Digest = std::array<unsigned char, 32>;

/// Of a piece, or of a whole file.
struct ContentId {
  /// For a file, that of its piece list.
  Sha256Digest sha256{};
  /// The digest of the chunk digests.
  Digest fingerprint{};

  bool operator==(const ContentId&) const = default;
};

using PieceList = std::vector<ContentId>;

[[nodiscard]] inline std::size_t count_pieces(std::uint64_t byte_count) {
  return (byte_count + kPieceBytes - 1) / kPieceBytes;
}
[[nodiscard]] Extent get_piece_extent(const Manifest& manifest, AssetId asset,
                                      std::size_t piece_index);
/// The part of a file's `chunk_digests` that belongs to one piece; empty past the end.
[[nodiscard]] std::span<const Digest> get_piece_digests(std::span<const Digest> chunk_digests,
                                                        std::size_t piece_index);
/// Empty if the chunk table is damaged.
[[nodiscard]] std::vector<Digest> read_chunk_digests(const ChunkReader& reader, AssetId asset);

[[nodiscard]] Sha256Digest compute_sha256(std::string_view bytes);
[[nodiscard]] std::string format_sha256(const Sha256Digest& digest);
[[nodiscard]] Digest compute_fingerprint(std::span<const Digest> chunk_digests);

[[nodiscard]] std::string_view view_content_ids(std::span<const ContentId> ids);
/// Ignores an incomplete last element.
[[nodiscard]] std::vector<ContentId> copy_content_ids(std::string_view bytes);

/// Unset if the cluster directory has no intact piece list of `file`.
[[nodiscard]] std::optional<PieceList> read_piece_list(const ClusterConfig& config,
                                                       const ContentId& file);
/// Returns the SHA-256 digest under which the list is stored. Throws std::system_error.
Sha256Digest write_piece_list(const ClusterConfig& config, const PieceList& pieces);

}  // namespace cuelock
