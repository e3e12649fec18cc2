#include "media/media_cache.h"

#include <latch>
#include <random>

#include "media/media_fixture.h"
#include "system/notifier.h"

namespace cuelock {
namespace {

MediaPosition get_chunk_start(std::size_t chunk_index) {
  return {kLongAsset, static_cast<std::int64_t>(chunk_index * kFramesPerChunk)};
}

class MediaCacheTest : public MediaFixture {
 protected:
  void create_cache(std::size_t capacity) {
    library.find_reader({})->open_files();
    cache.emplace(library,
                  MediaCache::Callbacks{[this] { loaded.notify(); }, [](Duration) {},
                                        std::bind_front(&MediaCacheTest::repair_chunk, this)},
                  directory.get_path(), capacity);
  }

  /// Restores kShortAsset, and fails for any other asset.
  void repair_chunk(const ChunkReader& /*reader*/, ChunkId chunk) const {
    if (chunk.asset == kShortAsset) write_file(get_path(kShortAsset), short_asset_bytes);
  }

  /// Repeats the request after each callback, within one poll.
  std::string_view wait_for_frame(MediaPosition position) {
    do {
      loaded.consume_notifications();
      if (const auto frame = cache->request_frame(position)) return *frame;
    } while (wait_until_readable(loaded.get_descriptor(), 30s));
    ADD_FAILURE() << "frame " << position.frame << " was not loaded";
    return {};
  }

  std::string short_asset_bytes = read_file(get_path(kShortAsset)).value();
  MediaLibrary library{open_reader().value()};
  Notifier loaded;
  std::optional<MediaCache> cache;
};

TEST_F(MediaCacheTest, ReturnsTheFileContentUnderEviction) {
  create_cache(4);
  std::mt19937 random(1);
  for (int step = 0; step < 500; ++step) {
    const AssetId asset(random() % 2);
    const std::int64_t frame = random() % manifest.assets[asset.value].frame_count;
    cache->begin_poll(LocalTime());
    ASSERT_EQ(wait_for_frame({asset, frame}), read_frame(asset, frame));
  }
}

TEST_F(MediaCacheTest, ServesAStoredRegionButNoOtherPartOfItsChunk) {
  const MediaPosition whole{kLongAsset, 5};
  MediaPosition left = whole;
  left.region = make_region(0, 0, 1, 1, 2, 1);
  const std::string frame = read_frame(kLongAsset, 5);
  create_cache(4);
  wait_for_frame(left);
  create_cache(4);
  const auto hidden_path = directory.get_path() / "hidden";
  std::filesystem::rename(get_path(kLongAsset), hidden_path);
  EXPECT_EQ(crop_frame(wait_for_frame(left), left.region), crop_frame(frame, left.region));
  std::filesystem::rename(hidden_path, get_path(kLongAsset));
  EXPECT_EQ(wait_for_frame(whole), frame);
}

TEST_F(MediaCacheTest, EvictsTheLeastRecentlyUsedChunk) {
  create_cache(2);
  for (const std::size_t chunk_index : {0, 1, 0, 2}) {
    cache->begin_poll(LocalTime());
    wait_for_frame(get_chunk_start(chunk_index));
  }
  std::filesystem::resize_file(get_path(kLongAsset), 0);
  EXPECT_TRUE(cache->request_frame(get_chunk_start(0)));
  EXPECT_TRUE(cache->request_frame(get_chunk_start(2)));
  EXPECT_FALSE(cache->request_frame(get_chunk_start(1)));
}

TEST_F(MediaCacheTest, SkipsQueuedChunksThatAreNoLongerRequested) {
  std::latch stall_start(1);
  std::latch stall_end(1);
  std::atomic<int> load_count = 0;
  const auto stall_first_load = [&](Duration /*latency*/) {
    if (++load_count > 1) return;
    stall_start.count_down();
    stall_end.wait();
  };
  // The files are not open, so a chunk of each asset goes to the loader.
  cache.emplace(library, MediaCache::Callbacks{[this] { loaded.notify(); }, stall_first_load},
                directory.get_path());
  cache->begin_poll(LocalTime());
  // The loader may finish the read before the request returns, but only the loader stalls.
  cache->request_frame({kShortAsset, 0});
  stall_start.wait();
  for (int index = 0; index < 20; ++index) {
    cache->begin_poll(LocalTime(index * 40ms));
    EXPECT_FALSE(cache->request_frame(get_chunk_start(index)));
  }
  stall_end.count_down();
  EXPECT_TRUE(wait_until_readable(loaded.get_descriptor(), 30s));
  // The first, the current one, and the two within kRequestLifetime of the previous poll.
  EXPECT_EQ(load_count, 4);
  EXPECT_EQ(wait_for_frame(get_chunk_start(0)), read_frame(kLongAsset, 0));
  cache.reset();
}

TEST_F(MediaCacheTest, KeepsReturnedFramesUntilTheNextPoll) {
  create_cache(1);
  const std::string_view frame = wait_for_frame(get_chunk_start(0));
  EXPECT_FALSE(cache->request_frame(get_chunk_start(1)));
  EXPECT_EQ(frame, read_frame(kLongAsset, 0));
  cache->begin_poll(LocalTime());
  EXPECT_EQ(wait_for_frame(get_chunk_start(1)), read_frame(kLongAsset, kFramesPerChunk));
}

TEST_F(MediaCacheTest, MovesLoadsBeyondTheInlineLimitToTheLoader) {
  create_cache(100);
  constexpr std::size_t kLimit = MediaCache::kMaxInlineLoadsPerPoll;
  for (std::size_t index = 0; index < kLimit; ++index) wait_for_frame(get_chunk_start(index));
  const MediaPosition position = get_chunk_start(kLimit);
  // The loader may finish before the request returns, but only the loader calls back.
  cache->request_frame(position);
  EXPECT_TRUE(wait_until_readable(loaded.get_descriptor(), 30s));
  EXPECT_EQ(wait_for_frame(position), read_frame(kLongAsset, position.frame));
}

TEST_F(MediaCacheTest, RetriesACorruptChunkOnlyAfterTheRetryInterval) {
  std::filesystem::remove(get_path(kShortAsset));
  create_cache(4);
  flip_bit(get_path(kLongAsset), kChunkBytes - 1);
  EXPECT_FALSE(cache->request_frame(get_chunk_start(0)));
  // Repairs run in order, so the corrupt chunk has failed when this returns.
  wait_for_frame({kShortAsset, 0});
  flip_bit(get_path(kLongAsset), kChunkBytes - 1);

  cache->begin_poll(LocalTime(MediaCache::kRetryInterval - 1ns));
  EXPECT_FALSE(cache->request_frame(get_chunk_start(0)));
  cache->begin_poll(LocalTime(MediaCache::kRetryInterval));
  EXPECT_EQ(wait_for_frame(get_chunk_start(0)), read_frame(kLongAsset, 0));
}

TEST_F(MediaCacheTest, ReturnsNothingOutsideTheOpenVersions) {
  create_cache(4);
  wait_for_frame({kShortAsset, 0, manifest.compute_version()});
  EXPECT_FALSE(cache->request_frame({kShortAsset, 0, MediaVersion(7)}));
  EXPECT_FALSE(cache->request_frame({kShortAsset, 42}));
  EXPECT_FALSE(cache->request_frame({AssetId(2), 0}));
}

TEST_F(MediaCacheTest, DoesNotCallBackForAFailedLoad) {
  std::filesystem::remove(get_path(kLongAsset));
  create_cache(4);
  EXPECT_FALSE(cache->request_frame(get_chunk_start(0)));
  cache.reset();
  EXPECT_FALSE(loaded.consume_notifications());
}

}  // namespace
}  // namespace cuelock
