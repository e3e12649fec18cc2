#pragma once

// One version of the show's media; docs/configuration.md has the file formats.

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "model/rig.h"
#include "system/file_descriptor.h"

namespace cuelock {

inline constexpr std::size_t kMediaFrameBytes = 4096;
/// A chunk is the unit of verification and caching. The last chunk of an asset may be shorter.
inline constexpr std::size_t kChunkBytes = 16384;
inline constexpr std::size_t kFramesPerChunk = kChunkBytes / kMediaFrameBytes;
inline constexpr std::size_t kMaxAssetCount = 10'000;

/// The chunk table is this header followed by the digest of every chunk of every asset, in order.
/// It stays on disk: it has 1 GB for 1 TB of media.
inline constexpr std::string_view kChunkTableHeader = "cuelock-chunks-1";
inline constexpr std::string_view kChunkTableFileName = "manifest.chunks";

/// XXH3-128 in its canonical, big-endian form.
using Digest = std::array<char, 16>;

struct Manifest {
  /// Indexed by AssetId.
  std::vector<Asset> assets;
  /// The hexadecimal digest of the chunk table.
  std::string chunk_table_hash;

  /// The hexadecimal digest of this manifest, which covers every byte of the media.
  [[nodiscard]] std::string compute_version() const;
};

[[nodiscard]] Digest compute_digest(std::string_view bytes);
/// The hexadecimal digest of a whole file, in constant memory. Throws std::system_error.
[[nodiscard]] std::string hash_file(const FileDescriptor& file);

[[nodiscard]] std::uint64_t get_asset_bytes(const Asset& asset);
[[nodiscard]] std::uint64_t count_chunks(const Asset& asset);
[[nodiscard]] std::size_t get_chunk_bytes(const Asset& asset, std::uint64_t chunk_index);
[[nodiscard]] std::filesystem::path get_asset_path(const std::filesystem::path& media_directory,
                                                   const Asset& asset);

}  // namespace cuelock
