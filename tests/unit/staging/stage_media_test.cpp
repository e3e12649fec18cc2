#include <gtest/gtest-spi.h>

#include "config/manifest_file.h"
#include "staging/check_media.h"
#include "staging/staging_fixture.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using StageMediaTest = StagingFixture;

TEST_F(StageMediaTest, KeepsAssetIdsAndAppendsNewNames) {
  const std::string bytes = add_source("Act 1/U\u0308ber 'all'.mov", 5000);
  add_source("asset-1.mp4", 1);
  write_file(source / ".DS_Store", "ignored");
  const StageResult result = stage_source().value();
  const MediaVersion version = result.manifest.compute_version();
  EXPECT_THAT(read_version_manifest(config, version).value().list_assets(),
              ElementsAre(FieldsAre("asset-0", 0), FieldsAre("asset-1", 120),
                          FieldsAre("Act 1/Über 'all'", 120)));
  EXPECT_THAT(result.removed_assets, ElementsAre("asset-0"));
  EXPECT_THAT(list_media_versions(config), ElementsAre(config.rig.media_version, version));
  EXPECT_EQ(read_file(get_path(players[3], 2, version)).value(), bytes);
  EXPECT_EQ(fs::hard_link_count(get_path(players[3], 2, version)), 4);
}

TEST_F(StageMediaTest, RemovedAssetsDoNotCountTowardTheLimit) {
  // The manifest also exceeds the size limit of other TOML files.
  Manifest earlier = config.manifest;
  while (earlier.assets.size() < 2 * kMaxAssetCount) {
    earlier.assets.push_back({{fmt::format("{:0200}", earlier.assets.size())}});
  }
  const auto directory = get_version_directory(config, config.directory, earlier.compute_version());
  fs::create_directories(directory);
  write_manifest_file(directory, earlier);
  publish_media_version(config, earlier.compute_version());

  const std::string bytes = add_source("new.mov", 1);
  const auto result = stage_source();
  ASSERT_TRUE(result) << result.error().message;
  const auto path = get_path(players[0], 2 * kMaxAssetCount, result->manifest.compute_version());
  EXPECT_EQ(read_file(path).value(), bytes);
}

TEST_F(StageMediaTest, KeepsTheAssetIdsOfADeletedVersion) {
  add_source("Intro.mov", 1);
  const MediaVersion deleted = stage_source().value().manifest.compute_version();
  fs::remove_all(get_version_directory(config, config.directory, deleted));
  add_source("Finale.mov", 1);
  EXPECT_EQ(stage_source().value().manifest.assets.at(2).name, "Intro");
}

using KnownBugStaging = StagingFixture;

TEST_F(KnownBugStaging, AssetIdDoesNotDependOnTheVersionsOnThisHost) {
  add_source("intro.mov", 100);
  const std::size_t index = stage_source().value().manifest.assets.size() - 1;
  std::filesystem::remove_all(config.directory / kVersionsDirectoryName);
  add_source("encore.mov", 100);
  const std::string name = stage_source().value().manifest.assets.at(index).name;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(name, "intro")
                              << "journal/bugs/asset-indexes-depend-on-host.md",
                          "journal/bugs/asset-indexes-depend-on-host.md");
}

TEST_F(StageMediaTest, RestoresAVersionAfterLaterOnesAddedAssets) {
  const std::string bytes = add_source("Intro.mov", 1);
  const MediaVersion first = stage_source().value().manifest.compute_version();
  const fs::path first_source = root.get_path() / "first";
  fs::copy(source, first_source);
  add_source("Finale.mov", 1);
  ASSERT_TRUE(stage_source());
  fs::remove(get_path(players[0], 2, first));

  source = first_source;
  ASSERT_EQ(stage_source().value().manifest.compute_version(), first);
  EXPECT_EQ(read_file(get_path(players[0], 2, first)).value(), bytes);
}

TEST_F(StageMediaTest, GivesADeletedVersionItsFormerId) {
  add_source("Intro.mov", 1);
  const MediaVersion first = stage_source().value().manifest.compute_version();
  const fs::path first_source = root.get_path() / "first";
  fs::copy(source, first_source);
  add_source("Finale.mov", 1);
  ASSERT_TRUE(stage_source());
  fs::remove_all(get_version_directory(config, config.directory, first));

  source = first_source;
  EXPECT_EQ(stage_source().value().manifest.compute_version(), first);
}

TEST_F(StageMediaTest, RestoresADamagedManifest) {
  add_source("Intro.mov", 1);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  write_file(get_version_directory(config, config.directory, version) / kManifestFileName, "");
  ASSERT_TRUE(stage_source());
  EXPECT_TRUE(read_version_manifest(config, version));
}

TEST_F(StageMediaTest, CopiesOnlyChangedChunksAndKeepsThePreviousVersion) {
  add_source("changed.mov", 3'000'000);
  add_source("same.mov", 100'000);
  const MediaVersion first = stage_source().value().manifest.compute_version();
  flip_bit(source / "changed.mov", 2'000'000);
  const StageResult result = stage_source().value();
  const MediaVersion second = result.manifest.compute_version();
  EXPECT_THAT(result.totals, FieldsAre(kChunkBytes, 3'100'000 - kChunkBytes, 0));
  EXPECT_TRUE(fs::equivalent(get_path(players[0], 3, first), get_path(players[1], 3, second)));
  EXPECT_TRUE(check_media(config, players, first, ignore_progress).value().empty());
  EXPECT_TRUE(check_media(config, players, second, ignore_progress).value().empty());
}

TEST_F(StageMediaTest, DoesNotInheritDamageFromThePreviousVersion) {
  const std::string bytes = add_source("clip.mov", 100'000);
  flip_bit(get_path(players[0], 2, stage_source().value().manifest.compute_version()), 0);
  add_source("new.mov", 1);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  EXPECT_EQ(read_file(get_path(players[0], 2, version)).value(), bytes);
}

TEST_F(StageMediaTest, ResumesAfterAnInterruptionAndIsIdempotent) {
  add_source("clip.mov", 4 * kExtentBytes);
  EXPECT_FALSE(stage_source([](std::string_view step, double fraction) {
    if (step == "Installing" && fraction == 1) throw std::runtime_error("interrupted");
  }));
  EXPECT_EQ(list_media_versions(config).size(), 1);
  EXPECT_THAT(stage_source().value().totals, FieldsAre(kExtentBytes, 0, 3 * kExtentBytes));
  EXPECT_THAT(stage_source().value().totals, FieldsAre(0, 0, 4 * kExtentBytes));
  EXPECT_EQ(list_media_versions(config).size(), 2);
}

TEST_F(StageMediaTest, RejectsASourceThatChangesAfterHashing) {
  add_source("clip.mov", 4);
  const auto result = stage_source([&](std::string_view step, double) {
    if (step == "Installing") write_file(source / "clip.mov", "edit");
  });
  EXPECT_THAT(result.error().message, HasSubstr("changed during staging"));
  EXPECT_EQ(list_media_versions(config).size(), 1);
}

TEST_F(StageMediaTest, RejectsInvalidSourcesAndChangesNothing) {
  EXPECT_THAT(stage_source().error().message, HasSubstr("is not a directory"));
  add_source("clip.mov", 0);
  EXPECT_THAT(stage_source().error().message, HasSubstr("clip.mov: the file is empty"));
  add_source("clip.mov", 1);
  add_source("clip.png", 1);
  EXPECT_THAT(stage_source().error().message, HasSubstr("both have the asset name \"clip\""));
  EXPECT_FALSE(fs::exists(config.directory / "versions"));
}

TEST_F(StageMediaTest, CheckNamesTheDamagedChunksOfEachPlayer) {
  const fs::path path = get_path(players[1], 1);
  write_file(path, read_file(path).value().substr(0, 60 * kChunkBytes));
  flip_bit(path, 3 * kChunkBytes);
  EXPECT_THAT(check_media(config, players, {}, ignore_progress).value(),
              ElementsAre(FieldsAre(players[1], path, HasSubstr("does not match"), 91,
                                    ElementsAre(FieldsAre(3, 3), FieldsAre(60, 149)))));
}

TEST_F(StageMediaTest, CheckNamesEveryDamagedChunk) {
  constexpr std::size_t kRangeCount = 120;
  add_source("clip.mov", 2 * kRangeCount * kChunkBytes);
  const MediaVersion version = stage_source().value().manifest.compute_version();
  const fs::path path = get_path(players[0], 2, version);
  std::string bytes = read_file(path).value();
  for (std::size_t index = 0; index < kRangeCount; ++index) ++bytes.at(2 * index * kChunkBytes);
  write_file(path, bytes);
  EXPECT_EQ(check_media(config, players, version, ignore_progress).value().at(0).ranges.size(),
            kRangeCount);
}

}  // namespace
}  // namespace cuelock
