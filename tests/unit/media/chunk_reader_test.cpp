#include <set>

#include "media/media_fixture.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using ManifestTest = MediaFixture;

class ChunkReaderTest : public MediaFixture {
 protected:
  /// Checks that both read functions reject `chunk`, and returns the error message.
  std::string read_invalid_chunk(ChunkId chunk) {
    reader->open_files();
    EXPECT_FALSE(reader->try_read_chunk(chunk, buffer));
    const auto result = reader->read_chunk(chunk, buffer);
    return result ? "accepted" : result.error().message;
  }

  std::unique_ptr<ChunkReader> reader = open_reader().value();
  ChunkBuffer buffer{};
};

TEST_F(ManifestTest, SampleFramesAreDistinct) {
  std::set<std::string> frames;
  for (std::int64_t frame = 0; frame < 40; ++frame) {
    frames.insert({read_frame(kShortAsset, frame), read_frame(kLongAsset, frame)});
  }
  EXPECT_EQ(frames.size(), 80);
  EXPECT_EQ(std::filesystem::file_size(get_path(kShortAsset)), 42 * 4096);
}

TEST_F(ManifestTest, VersionCoversEveryField) {
  std::vector<Manifest> variants(8, manifest);
  variants[1].assets[0].name = "renamed";
  variants[2].assets[0].frame_count = 41;
  variants[4].assets[0].size = 1;
  variants[5].assets[0].source_frame_count = 1;
  variants[6].assets[0].source_frame_rate = {25, 1};
  variants[7].frame_rate = {25, 1};
  variants[3].chunk_table_hash[0] ^= 1;
  std::set<MediaVersion> versions;
  for (const Manifest& variant : variants) versions.insert(variant.compute_version());
  EXPECT_EQ(versions.size(), variants.size());
}

TEST_F(ManifestTest, DigestMatchesTheXxh3ReferenceValue) {
  EXPECT_EQ(format_digest(compute_digest("")), "99aa06d3014798d86001c324468d497f");
}

TEST_F(ManifestTest, MapsShowFramesToBlocksAtTheSourceFrameRate) {
  // 50 frames at 25 fps in 1,001 blocks, the last of which has one byte.
  const Manifest clip{{{{"clip", 120}, (1000 * 4096) + 1, 50, {25, 1}}}};
  for (const auto& [frame, block] : {std::pair(0, 0), {2, 0}, {3, 20}, {119, 980}}) {
    const auto [chunk, offset] = clip.locate_frame({AssetId(), frame});
    EXPECT_EQ((chunk.index * kChunkBytes) + offset, block * 4096) << frame;
  }
}

TEST_F(ManifestTest, AcceptsOnlyNamesInsideTheMediaDirectory) {
  EXPECT_TRUE(validate_asset_name("Act 1/Überblende v1.2"));
  for (const char* name : {"", "/intro", "../intro", "a/../../b", "a\nb", "caf\xe9"}) {
    EXPECT_FALSE(validate_asset_name(name)) << name;
  }
}

TEST_F(ChunkReaderTest, PadsAShortLastChunkWithZeros) {
  buffer.fill('x');
  ASSERT_TRUE(reader->read_chunk({kShortAsset, 10}, buffer));
  EXPECT_EQ(std::string(buffer.data(), buffer.size()),
            read_frame(kShortAsset, 40) + read_frame(kShortAsset, 41) + std::string(8192, '\0'));
}

TEST_F(ChunkReaderTest, RejectsAChunkWhoseDigestWasReplacedWithIt) {
  const std::string bytes(kChunkBytes, 'x');
  write_at(open_file(get_path(kShortAsset), O_WRONLY), 0, bytes);
  write_at(open_file(chunk_table_path, O_WRONLY), 16, {compute_digest(bytes).data(), 16});
  EXPECT_THAT(read_invalid_chunk({kShortAsset, 0}), HasSubstr("manifest.chunks is damaged"));
}

TEST_F(ChunkReaderTest, RejectsOnlyTheChunkWithAFlippedBit) {
  flip_bit(get_path(kLongAsset), (2 * kChunkBytes) - 1);
  EXPECT_THAT(read_invalid_chunk({kLongAsset, 1}), HasSubstr("long.media, chunk 1: the content"));
  EXPECT_TRUE(reader->read_chunk({kLongAsset, 0}, buffer));
  EXPECT_TRUE(reader->read_chunk({kLongAsset, 2}, buffer));
}

TEST_F(ChunkReaderTest, RejectsATruncatedChunk) {
  ASSERT_TRUE(reader->read_chunk({kLongAsset, 0}, buffer));
  std::filesystem::resize_file(get_path(kLongAsset), kChunkBytes - 1);
  EXPECT_THAT(read_invalid_chunk({kLongAsset, 0}), HasSubstr("does not match"));
}

TEST_F(ChunkReaderTest, FindsAFileThatWasRestored) {
  const std::string bytes = read_file(get_path(kShortAsset)).value();
  std::filesystem::remove(get_path(kShortAsset));
  reader = open_reader().value();
  EXPECT_THAT(read_invalid_chunk({kShortAsset, 0}), HasSubstr("No such file"));
  write_file(get_path(kShortAsset), bytes);
  EXPECT_TRUE(reader->read_chunk({kShortAsset, 0}, buffer));
}

TEST_F(ChunkReaderTest, RejectsACorruptOrMissingChunkTable) {
  flip_bit(chunk_table_path, std::filesystem::file_size(chunk_table_path) - 1);
  EXPECT_THAT(open_reader().error().message, HasSubstr("manifest.chunks has the hash"));
  std::filesystem::remove(chunk_table_path);
  EXPECT_THAT(open_reader().error().message, HasSubstr("manifest.chunks: No such file"));
}

}  // namespace
}  // namespace cuelock
