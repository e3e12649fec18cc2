#include "media/sample_media.h"

#include <fcntl.h>
#include <sodium.h>

#include <bit>

#include "base/invariant.h"
#include "media/chunk_table.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::size_t kWriterCount = 8;
/// Media up to this size stays in the page cache, where playback would soon put it.
constexpr std::uint64_t kMaxCachedBytes = 512U << 20U;

void generate_extent(const Extent& extent, std::span<char> bytes) {
  const auto seed = std::bit_cast<std::array<unsigned char, randombytes_SEEDBYTES>>(
      std::array<std::uint64_t, 4>{extent.first.asset.value, extent.first.index});
  randombytes_buf_deterministic(bytes.data(), bytes.size(), seed.data());
}

}  // namespace

Manifest write_sample_media(const std::vector<Asset>& assets, FrameRate frame_rate,
                            const std::filesystem::path& chunk_table_path,
                            const std::filesystem::path& media_directory,
                            const std::function<bool()>& is_interrupted) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  const auto open_asset = [&](const Asset& asset) {
    return create_media_file(get_asset_path(media_directory, asset));
  };
  Manifest manifest{.frame_rate = frame_rate};
  for (const Asset& asset : assets) {
    const std::uint64_t size = asset.frame_count * kMediaFrameBytes;
    manifest.assets.push_back({asset, size, asset.frame_count, frame_rate});
    // Writes that extend a file would run one at a time.
    errno = ::posix_fallocate(open_asset(asset).get(), 0, static_cast<off_t>(size));
    check_system_call(-errno, "posix_fallocate");
  }
  const bool is_large = manifest.count_bytes() > kMaxCachedBytes;
  const auto write_extent = [&](const Extent& extent, ExtentBuffer& buffer) {
    if (is_interrupted && is_interrupted())
      throw std::system_error(ECANCELED, std::generic_category());
    generate_extent(extent, buffer.get_bytes(extent));
    const std::string_view bytes(buffer.get_bytes(extent).data(), extent.size);
    const auto file = open_asset(assets[extent.first.asset.value]);
    if (is_large) bypass_page_cache(file);
    write_at(file, extent.get_offset(), bytes);
    return bytes;
  };
  manifest.chunk_table_hash =
      write_chunk_table(manifest, chunk_table_path, kWriterCount, write_extent);
  for (const Asset& asset : assets) {
    check_system_call(::fdatasync(open_asset(asset).get()), "fdatasync");
  }
  return manifest;
}

}  // namespace cuelock
