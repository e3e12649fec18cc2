#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>

#include "media/chunk_reader.h"
#include "media/sample_media.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {

/// Two and a half chunks.
inline constexpr AssetId kShortAsset(0);
/// 100 chunks.
inline constexpr AssetId kLongAsset(1);

class MediaFixture : public testing::Test {
 protected:
  [[nodiscard]] Result<std::unique_ptr<ChunkReader>> open_reader() const {
    return ChunkReader::open_media(manifest, chunk_table_path, directory.get_path());
  }
  [[nodiscard]] std::filesystem::path get_path(AssetId asset) const {
    return get_asset_path(directory.get_path(), manifest.assets.at(asset.value));
  }
  [[nodiscard]] std::string read_frame(AssetId asset, std::int64_t frame) const {
    std::string bytes(kMediaFrameBytes, '\0');
    read_at(open_file(get_path(asset), O_RDONLY), frame * kMediaFrameBytes, bytes);
    return bytes;
  }
  static void flip_bit(const std::filesystem::path& path, std::size_t offset) {
    const char byte = static_cast<char>(read_file(path)->at(offset) ^ 1);
    write_at(open_file(path, O_WRONLY), offset, {&byte, 1});
  }

  TemporaryDirectory directory;
  std::filesystem::path chunk_table_path = directory.get_path() / kChunkTableFileName;
  Manifest manifest =
      write_sample_media({{"short", 42}, {"long", 1600}}, chunk_table_path, directory.get_path());
};

}  // namespace cuelock
