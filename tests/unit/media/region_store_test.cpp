#include "media/region_store.h"

#include "media/media_fixture.h"

namespace cuelock {
namespace {

class RegionStoreTest : public MediaFixture {
 protected:
  /// The region of each frame of the chunk, or an empty string. Each call has a new store, whose
  /// destructor waits for its write.
  std::string read_pixels(ChunkId chunk, const Region& region,
                          std::uint64_t max_bytes = RegionStore::kDefaultMaxBytes) const {
    const auto reader = open_reader().value();
    ChunkBuffer buffer{};
    if (!RegionStore(store_directory, max_bytes).read_region(*reader, chunk, region, buffer))
      return {};
    std::string pixels;
    for (std::size_t offset = 0; offset < kChunkBytes; offset += kMediaFrameBytes)
      pixels += crop_frame({&buffer[offset], kMediaFrameBytes}, region);
    return pixels;
  }

  [[nodiscard]] std::string crop_chunk(ChunkId chunk, const Region& region) const {
    std::string pixels;
    for (std::size_t index = 0; index < kFramesPerChunk; ++index) {
      const auto frame = static_cast<std::int64_t>((chunk.index * kFramesPerChunk) + index);
      pixels += crop_frame(read_frame(chunk.asset, frame), region);
    }
    return pixels;
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_files() const {
    return {std::filesystem::directory_iterator(store_directory), {}};
  }

  std::filesystem::path store_directory = directory.get_path() / kRegionsDirectoryName;
  Region corner = make_region(0, 0, 1, 1, 6, 4);
};

TEST_F(RegionStoreTest, NeedsTheMediaFileOnlyForTheFirstReadOfEachRegionOfAWall) {
  const ChunkId short_chunk{kShortAsset, 10};
  std::vector<std::pair<Region, std::string>> expected;
  for (int index = 0; index < 24; ++index) {
    const Region region = make_region(index % 6, index / 6, 1, 1, 6, 4);
    expected.emplace_back(region, crop_chunk(short_chunk, region));
    EXPECT_EQ(read_pixels(short_chunk, region), expected.back().second);
  }
  std::filesystem::remove(get_path(kShortAsset));
  for (const auto& [region, pixels] : expected) EXPECT_EQ(read_pixels(short_chunk, region), pixels);
  EXPECT_EQ(read_pixels({kShortAsset, 9}, corner), "");
}

TEST_F(RegionStoreTest, ReplacesADamagedRecord) {
  const std::string expected = read_pixels({kLongAsset, 0}, corner);
  const auto path = list_files().at(0);
  const std::string record = read_file(path).value();
  EXPECT_EQ(record.size(), (kFramesPerChunk * 11 * 16) + 8);
  flip_bit(path, 100);
  EXPECT_EQ(read_pixels({kLongAsset, 0}, corner), expected);
  EXPECT_EQ(read_file(path).value(), record);
}

TEST_F(RegionStoreTest, IgnoresTheRecordOfAReplacedClip) {
  const std::string old_pixels = read_pixels({kShortAsset, 0}, corner);
  flip_bit(get_path(kShortAsset), 0);
  manifest.chunk_table_hash = write_chunk_table(
      manifest, chunk_table_path, 1, [&](const Extent& extent, ExtentBuffer& buffer) {
        return buffer.read_extent(get_path(extent.first.asset), extent);
      });
  EXPECT_NE(crop_chunk({kShortAsset, 0}, corner), old_pixels);
  EXPECT_EQ(read_pixels({kShortAsset, 0}, corner), crop_chunk({kShortAsset, 0}, corner));
}

TEST_F(RegionStoreTest, StoresNothingFromADamagedChunk) {
  flip_bit(get_path(kShortAsset), 0);
  EXPECT_EQ(read_pixels({kShortAsset, 0}, corner), "");
  EXPECT_FALSE(std::filesystem::exists(store_directory));
}

TEST_F(RegionStoreTest, RemovesFilesAboveItsLimit) {
  read_pixels({kShortAsset, 0}, corner);
  const auto first_path = list_files().at(0);
  read_pixels({kLongAsset, 0}, corner, 1);
  EXPECT_THAT(list_files(), testing::ElementsAre(testing::Ne(first_path)));
}

TEST_F(RegionStoreTest, ReadsWholeChunksIfItCannotWrite) {
  write_file(store_directory, "not a directory");
  EXPECT_EQ(read_pixels({kLongAsset, 3}, corner), crop_chunk({kLongAsset, 3}, corner));
}

}  // namespace
}  // namespace cuelock
