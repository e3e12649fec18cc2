#include "media/manifest.h"

#define XXH_STATIC_LINKING_ONLY  // Declares XXH3_state_t.
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <bit>

#include "system/files.h"

namespace cuelock {
namespace {

std::string format_hash(XXH128_hash_t hash) {
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

}  // namespace

std::string Manifest::compute_version() const {
  std::string text = chunk_table_hash + "\n";
  for (const Asset& asset : assets) text += fmt::format("{} {}\n", asset.name, asset.frame_count);
  return format_hash(XXH3_128bits(text.data(), text.size()));
}

Digest compute_digest(std::string_view bytes) {
  XXH128_canonical_t canonical{};
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(bytes.data(), bytes.size()));
  return std::bit_cast<Digest>(canonical);
}

std::string hash_file(const FileDescriptor& file) {
  XXH3_state_t state{};
  XXH3_128bits_reset(&state);
  std::string buffer(kChunkBytes, '\0');
  std::uint64_t offset = 0;
  while (const std::size_t byte_count = read_at(file, offset, buffer)) {
    XXH3_128bits_update(&state, buffer.data(), byte_count);
    offset += byte_count;
  }
  return format_hash(XXH3_128bits_digest(&state));
}

std::uint64_t get_asset_bytes(const Asset& asset) {
  return asset.frame_count * kMediaFrameBytes;
}

std::uint64_t count_chunks(const Asset& asset) {
  return (get_asset_bytes(asset) + kChunkBytes - 1) / kChunkBytes;
}

std::size_t get_chunk_bytes(const Asset& asset, std::uint64_t chunk_index) {
  return std::min(kChunkBytes, get_asset_bytes(asset) - (chunk_index * kChunkBytes));
}

std::filesystem::path get_asset_path(const std::filesystem::path& media_directory,
                                     const Asset& asset) {
  return media_directory / (asset.name + ".media");
}

}  // namespace cuelock
