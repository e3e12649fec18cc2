#include "transfer/media_supervisor.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "config/manifest_file.h"
#include "staging/staging_fixture.h"
#include "system/address.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

bool poll_condition(const std::function<bool()>& condition, Duration timeout) {
  for (; timeout > 0s && !condition(); timeout -= 10ms) std::this_thread::sleep_for(10ms);
  return condition();
}

/// The media parts of a player process.
struct TestPlayer {
  TestPlayer(const ClusterConfig& config, NodeId id)
      : library(open_media_version(config, id, {}).value()),
        budget(config.get_budget_path()),
        resolver(config),
        supervisor(config, id, make_peer_network(config, id, resolver), budget, library,
                   [this] { changed.notify(); }),
        cache(library, supervisor.make_cache_callbacks(), config.get_node(id).media_directory) {}

  void wait_until(const std::function<bool()>& condition) {
    while (!condition()) {
      ASSERT_TRUE(wait_until_readable(changed.get_descriptor(), 60s));
      changed.consume_notifications();
    }
  }
  MediaStatus wait_for_phase(MediaPhase phase) {
    wait_until([&] { return cache.get_status().phase == phase; });
    return cache.get_status();
  }
  std::string_view wait_for_frame(MediaPosition position) {
    wait_until([&] { return cache.request_frame(position).has_value(); });
    return cache.request_frame(position).value_or("");
  }
  /// A stall can make a fetch time out, and only a later poll retries it. Polls after each second
  /// without a callback, and returns the number of those polls.
  int fetch_frame(MediaPosition position) {
    int poll_count = 0;
    while (!cache.request_frame(position) && poll_count < 60) {
      if (!wait_until_readable(changed.get_descriptor(), 1s))
        cache.begin_poll(LocalTime(++poll_count * 1s));
      changed.consume_notifications();
    }
    EXPECT_TRUE(cache.request_frame(position));
    return poll_count;
  }

  Notifier changed;
  MediaLibrary library;
  HostBudget budget;
  EndpointResolver resolver;
  MediaSupervisor supervisor;
  MediaCache cache;
};

class MediaSupervisorTest : public StagingFixture {
 protected:
  /// Creates the logger before any thread, as the daemon does. ThreadSanitizer cannot see the guard
  /// of its lazy initialization in the uninstrumented library.
  MediaSupervisorTest() { spdlog::set_level(spdlog::level::warn); }

  /// Gives `player` its own copy of asset 1, with one damaged chunk.
  void corrupt_chunk(NodeId player, std::size_t chunk_index) {
    write_file(get_path(player, 1), original);
    flip_bit(get_path(player, 1), chunk_index * kChunkBytes);
  }

  /// Repairs the first extent of asset 1 for the first player, which is not running.
  Result<> repair_first_extent(const PeerNetwork& network) {
    const auto reader = open_media_version(config, players[0], {}).value();
    return ChunkClient(network, ChunkClient::Urgency::kBulk, 60s, stop)
        .repair_extent(*reader, {{AssetId(1), 0}, kExtentBytes});
  }

  std::string original = read_file(get_path(players[0], 1)).value();
  EndpointResolver resolver{config};
  StopSignal stop;
};

TEST_F(MediaSupervisorTest, RepairsFromAnotherPlayerWhenThePartnerIsDamagedToo) {
  config.nodes[players[1].value].verify_media = false;
  corrupt_chunk(players[0], 70);
  corrupt_chunk(players[1], 70);
  const TestPlayer partner(config, players[1]);
  const TestPlayer peer(config, players[3]);
  TestPlayer player(config, players[0]);
  EXPECT_EQ(player.wait_for_phase(MediaPhase::kVerified).repaired_chunk_count, 1);
  EXPECT_TRUE(read_file(get_path(players[0], 1)) == original);
  EXPECT_FALSE(read_file(get_path(players[1], 1)) == original);
}

TEST_F(MediaSupervisorTest, RestoresAMissingMediaDirectoryOnceAPeerStarts) {
  fs::remove_all(config.get_node(players[0]).media_directory);
  TestPlayer player(config, players[0]);
  EXPECT_TRUE(player.wait_for_phase(MediaPhase::kRepairing).staged_versions.empty());
  const TestPlayer partner(config, players[1]);
  EXPECT_EQ(player.wait_for_phase(MediaPhase::kVerified).repaired_chunk_count, 300);
  EXPECT_TRUE(read_file(get_path(players[0], 1)) == original);
}

TEST_F(MediaSupervisorTest, ChecksTheWholeFileInWhichPlaybackFindsDamage) {
  write_file(get_path(players[0], 1), original);
  const TestPlayer partner(config, players[1]);
  TestPlayer player(config, players[0]);
  player.wait_for_phase(MediaPhase::kVerified);
  for (const std::size_t chunk_index : {0, 140})
    flip_bit(get_path(players[0], 1), chunk_index * kChunkBytes);
  player.fetch_frame({AssetId(1), 0});
  EXPECT_TRUE(poll_condition([&] { return read_file(get_path(players[0], 1)) == original; }, 30s));
}

TEST_F(MediaSupervisorTest, RepairsATruncatedFileThatIsNotPlayed) {
  const TestPlayer partner(config, players[1]);
  TestPlayer player(config, players[0]);
  player.wait_for_phase(MediaPhase::kVerified);
  write_file(get_path(players[0], 1), "");
  EXPECT_TRUE(poll_condition([&] { return read_file(get_path(players[0], 1)) == original; }, 30s));
}

TEST_F(MediaSupervisorTest, StopsReportingAVersionSoonAfterItLosesAFile) {
  add_source("asset-0.mov", 5000);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  TestPlayer player(config, players[0]);
  player.wait_until([&] { return player.cache.get_status().staged_versions.size() == 2; });
  fs::remove(get_path(players[0], 0, version));
  EXPECT_TRUE(
      poll_condition([&] { return player.cache.get_status().staged_versions.size() == 1; }, 8s));
}

TEST_F(MediaSupervisorTest, FetchesAChunkForPlaybackWithoutThePass) {
  config.nodes[players[0].value].verify_media = false;
  const TestPlayer partner(config, players[1]);
  bool has_fetched_without_retry = false;
  for (int attempt = 0; attempt < 10 && !has_fetched_without_retry; ++attempt) {
    corrupt_chunk(players[0], 100);
    TestPlayer player(config, players[0]);
    has_fetched_without_retry = player.fetch_frame({AssetId(1), 400}) == 0;
    EXPECT_EQ(player.cache.request_frame({AssetId(1), 400}),
              original.substr(100 * kChunkBytes, 4096));
  }
  EXPECT_TRUE(has_fetched_without_retry);
}

TEST_F(MediaSupervisorTest, PlaysAndVerifiesAVersionThatIsStagedWhileItRuns) {
  TestPlayer player(config, players[0]);
  const std::string bytes = add_source("asset-0.mov", 5000);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  player.wait_until([&] { return player.cache.get_status().staged_versions.size() == 2; });
  EXPECT_THAT(player.cache.get_status().staged_versions,
              ElementsAre(config.rig.media_version, version));
  EXPECT_EQ(player.wait_for_frame({AssetId(0), 0, version}), bytes.substr(0, 4096));
  EXPECT_EQ(player.wait_for_frame({AssetId(0), 0}),
            read_file(get_path(players[0], 0))->substr(0, 4096));
  player.cache.select_version(version);
  EXPECT_EQ(player.wait_for_phase(MediaPhase::kVerified).verified_bytes, 5000);
  player.cache.select_version(MediaVersion(7));
  EXPECT_EQ(player.wait_for_phase(MediaPhase::kMissing).version, MediaVersion(7));
}

TEST_F(MediaSupervisorTest, ReportsAndPlaysEveryStagedVersion) {
  // Each version has the initial files and its own removed asset, which avoids most disk syncs.
  const fs::path& media_directory = config.get_node(players[0]).media_directory;
  fs::create_directory(media_directory / kVersionsDirectoryName);
  std::vector versions{config.rig.media_version};
  while (versions.size() < 260) {
    Manifest manifest = config.manifest;
    manifest.assets.push_back({{std::to_string(versions.size())}});
    const MediaVersion version = versions.emplace_back(manifest.compute_version());
    const fs::path directory = get_version_directory(config, config.directory, version);
    fs::create_directories(directory);
    write_manifest_file(directory, manifest);
    fs::copy(config.directory / kChunkTableFileName, directory);
    fs::create_symlink(media_directory, get_version_directory(config, media_directory, version));
    std::ofstream(directory / "staged.toml") << "version = 1\nsequence = " << versions.size();
  }
  TestPlayer player(config, players[0]);
  ASSERT_EQ(player.wait_for_phase(MediaPhase::kVerified).staged_versions, versions);
  for (const MediaVersion version : versions) {
    ASSERT_EQ(player.library.find_reader(version)->get_version(), version);
  }
  EXPECT_EQ(player.wait_for_frame({AssetId(1), 0, versions.back()}), original.substr(0, 4096));
}

TEST_F(MediaSupervisorTest, UsesAChunkTableThatStagingHasRestored) {
  add_source("asset-0.mov", 5000);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  flip_bit(get_version_directory(config, config.directory, version) / kChunkTableFileName, 16);
  TestPlayer player(config, players[0]);
  player.cache.select_version(version);
  player.wait_for_phase(MediaPhase::kRepairing);
  ASSERT_TRUE(stage_source());
  EXPECT_EQ(player.wait_for_phase(MediaPhase::kVerified).verified_bytes, 5000);
}

TEST_F(MediaSupervisorTest, ServesOnlyIntactChunks) {
  config.nodes[players[1].value].verify_media = false;
  corrupt_chunk(players[1], 1);
  fs::remove(get_path(players[0], 1));
  const TestPlayer partner(config, players[1]);
  EXPECT_FALSE(repair_first_extent(make_peer_network(config, players[0], resolver)));
  const auto expected =
      original.substr(0, kExtentBytes).replace(kChunkBytes, kChunkBytes, kChunkBytes, '\0');
  EXPECT_TRUE(read_file(get_path(players[0], 1)) == expected);
}

TEST_F(MediaSupervisorTest, TransfersNothingBetweenDifferentClusterKeys) {
  fs::remove(get_path(players[0], 1));
  const TestPlayer partner(config, players[1]);
  PeerNetwork network = make_peer_network(config, players[0], resolver);
  network.peers.resize(1);
  network.key[0] ^= 1U;
  EXPECT_THAT(repair_first_extent(network).error().message, HasSubstr("another cluster key"));
  EXPECT_FALSE(fs::exists(get_path(players[0], 1)));
}

}  // namespace
}  // namespace cuelock
