#pragma once

#include <random>

#include "config/initialize_cluster.h"
#include "config/media_versions.h"
#include "media/media_fixture.h"
#include "staging/stage_media.h"

namespace cuelock {

inline void ignore_progress(std::string_view /*step*/, double /*fraction*/) {}

/// A cluster with four players, and a source directory.
class StagingFixture : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(config.get_budget_path()); }

  /// Adds a file of 50 frames at 25 fps to the source directory, and returns its content.
  std::string add_source(const std::string& file, std::size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random));
    std::filesystem::create_directories((source / file).parent_path());
    write_file(source / file, bytes);
    table += file + ",50,25\n";
    write_file(source / "assets.csv", table);
    return bytes;
  }

  Result<StageResult> stage_source(const MediaProgressHandler& handler = ignore_progress) {
    return stage_media(config, players, {source}, handler);
  }

  std::filesystem::path get_path(NodeId player, std::size_t asset, MediaVersion version = {}) {
    return open_media_version(config, player, version).value()->get_path(AssetId(asset));
  }

  TemporaryDirectory root;
  std::filesystem::path source = root.get_path() / "source";
  ClusterConfig config =
      initialize_cluster(root.get_path() / "cluster",
                         {.surface_count = 2, .voter_count = 1, .asset_count = 2})
          .value();
  std::vector<NodeId> players = config.rig.list_nodes(Role::kPlayer);
  std::string table = "file,frame_count,frame_rate\n";
  std::mt19937 random{1};
};

}  // namespace cuelock
