#include "staging/staging_fixture.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The initial version has asset-0 and asset-1. The last staged one has only asset-1.
class RemovedAssets : public StagingFixture {
 protected:
  void SetUp() override {
    add_source("asset-1.mp4", 1);
    update_version = stage_source().value().manifest.compute_version();
  }

  MediaVersion update_version;
};

TEST_F(RemovedAssets, FollowTheVersionThatThePlayersRecorded) {
  record_active_version(config, config.rig.media_version);
  EXPECT_THAT(stage_source().value().removed_assets, ElementsAre("asset-0"));
  record_active_version(config, update_version);
  EXPECT_THAT(stage_source().value().removed_assets, IsEmpty());
}

TEST_F(RemovedAssets, CoverEveryVersionIfTheActiveOneIsUnknown) {
  EXPECT_THAT(stage_source().value().removed_assets, ElementsAre("asset-0"));
  write_file(config.directory / "active-media.toml", "version = 1\nmedia_ver");
  EXPECT_THAT(stage_source().value().removed_assets, ElementsAre("asset-0"));
}

TEST_F(RemovedAssets, PreferTheAnswerOfTheCluster) {
  record_active_version(config, update_version);
  const StageOptions options{.source_directory = source,
                             .active_version = config.rig.media_version};
  EXPECT_THAT(stage_media(config, players, options, ignore_progress).value().removed_assets,
              ElementsAre("asset-0"));
}

}  // namespace
}  // namespace cuelock
