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
  std::vector<Manifest> variants(4, manifest);
  variants[1].assets[0].name = "renamed";
  variants[2].assets[0].frame_count = 41;
  variants[3].chunk_table_hash[0] ^= 1;
  std::set<std::string> versions;
  for (const Manifest& variant : variants) versions.insert(variant.compute_version());
  EXPECT_EQ(versions.size(), variants.size());
}

TEST_F(ManifestTest, FileHashMatchesTheXxh3ReferenceValue) {
  write_file(chunk_table_path, "");
  EXPECT_EQ(hash_file(open_file(chunk_table_path, O_RDONLY)), "99aa06d3014798d86001c324468d497f");
}

TEST_F(ChunkReaderTest, ReadsAShortLastChunk) {
  ASSERT_TRUE(reader->read_chunk({kShortAsset, 10}, buffer));
  EXPECT_EQ(std::string(buffer.data(), kMediaFrameBytes), read_frame(kShortAsset, 40));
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
  flip_bit(chunk_table_path, 100);
  EXPECT_THAT(open_reader().error().message, HasSubstr("manifest.chunks has the hash"));
  std::filesystem::remove(chunk_table_path);
  EXPECT_THAT(open_reader().error().message, HasSubstr("manifest.chunks: No such file"));
}

}  // namespace
}  // namespace cuelock
