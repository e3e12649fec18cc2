#include "media/sample_media.h"

#include <fcntl.h>
#include <sodium.h>

#include <bit>

#include "base/invariant.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

std::string generate_chunk(std::size_t asset_index, std::uint64_t chunk_index, std::size_t size) {
  const auto seed = std::bit_cast<std::array<unsigned char, randombytes_SEEDBYTES>>(
      std::array<std::uint64_t, 4>{asset_index, chunk_index});
  std::string chunk(size, '\0');
  randombytes_buf_deterministic(chunk.data(), chunk.size(), seed.data());
  return chunk;
}

}  // namespace

Manifest write_sample_media(std::vector<Asset> assets,
                            const std::filesystem::path& chunk_table_path,
                            const std::filesystem::path& media_directory) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  std::filesystem::create_directories(media_directory);
  std::string chunk_table(kChunkTableHeader);
  for (std::size_t asset_index = 0; asset_index < assets.size(); ++asset_index) {
    const Asset& asset = assets[asset_index];
    const auto file =
        open_file(get_asset_path(media_directory, asset), O_WRONLY | O_CREAT | O_EXCL);
    for (std::uint64_t index = 0; index < count_chunks(asset); ++index) {
      const std::string chunk = generate_chunk(asset_index, index, get_chunk_bytes(asset, index));
      write_at(file, index * kChunkBytes, chunk);
      const Digest digest = compute_digest(chunk);
      chunk_table.append(digest.data(), digest.size());
    }
    check_system_call(::fdatasync(file.get()), "fdatasync");
  }
  write_file(chunk_table_path, chunk_table);
  return {std::move(assets), hash_file(open_file(chunk_table_path, O_RDONLY))};
}

}  // namespace cuelock
