#pragma once

// One version of the show's media; docs/internals/media-transfer.md has the file formats.

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "model/devices.h"
#include "model/rig.h"

namespace cuelock {

inline constexpr std::size_t kMediaFrameBytes = 4096;
/// A chunk is the unit of verification and caching. The last chunk of an asset may be shorter.
inline constexpr std::size_t kChunkBytes = 16384;
inline constexpr std::size_t kFramesPerChunk = kChunkBytes / kMediaFrameBytes;
/// Of one version, without its removed assets.
inline constexpr std::size_t kMaxAssetCount = 10'000;
inline constexpr std::size_t kMaxAssetNameBytes = 240;
inline constexpr std::uint64_t kMaxMediaBytes = 4'000'000'000'000;

/// XXH3-128 in its canonical, big-endian form.
using Digest = std::array<char, 16>;

struct ChunkId {
  AssetId asset;
  /// The index within the asset.
  std::uint64_t index = 0;
};

/// The kMediaFrameBytes that stand for a media position.
struct FrameLocation {
  ChunkId chunk;
  /// In bytes, from the start of the chunk.
  std::size_t offset = 0;
};

/// An asset and its file. A removed asset has no file, and its size and frame counts are 0.
struct MediaAsset : Asset {
  std::uint64_t size = 0;
  std::int64_t source_frame_count = 0;
  FrameRate source_frame_rate;
};

struct Manifest {
  /// Indexed by AssetId.
  std::vector<MediaAsset> assets;
  /// The hexadecimal digest of the chunk table's segment digests.
  std::string chunk_table_hash;
  /// The show's frame rate, which is the unit of Asset::frame_count.
  FrameRate frame_rate;

  [[nodiscard]] MediaVersion compute_version() const;
  [[nodiscard]] std::vector<Asset> list_assets() const { return {assets.begin(), assets.end()}; }
  [[nodiscard]] std::uint64_t count_bytes() const;
  /// Requires a frame of the asset. Ignores `position.version`.
  [[nodiscard]] FrameLocation locate_frame(MediaPosition position) const;
};

[[nodiscard]] Digest compute_digest(std::string_view bytes);
[[nodiscard]] std::string format_digest(const Digest& digest);

/// An asset name is a relative UTF-8 path without control characters or hidden components.
[[nodiscard]] Result<> validate_asset_name(const std::string& name);
[[nodiscard]] std::filesystem::path get_asset_path(const std::filesystem::path& media_directory,
                                                   const Asset& asset);

}  // namespace cuelock
