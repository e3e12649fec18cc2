#include "config/initialize_cluster.h"

#include <gmock/gmock.h>

#include <set>

#include "media/chunk_reader.h"
#include "showfile/show_file.h"
#include "storage/log_format.h"
#include "system/file_size_limit.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class InitializeClusterTest : public testing::Test {
 protected:
  [[nodiscard]] std::string get_error(const InitOptions& attempted) const {
    const auto config = initialize_cluster(directory, attempted);
    return config ? "accepted" : config.error().message;
  }

  TemporaryDirectory root;
  fs::path directory = root.get_path() / "parent" / "cluster";
  InitOptions options{.surface_count = 2, .voter_count = 3, .asset_count = 2};
};

TEST_F(InitializeClusterTest, CreatesTheRequestedRig) {
  options.media_bytes = (2 * 700 * kMediaFrameBytes) + 1;
  const ClusterConfig config = initialize_cluster(directory, options).value();
  EXPECT_EQ(config.nodes.size(), 9);
  EXPECT_EQ(config.find_node("surface-1-b"), config.rig.get_player(SurfaceId(1), 1));
  EXPECT_EQ(config.find_node("voter-3"), std::nullopt);
  EXPECT_EQ(config.rig.surfaces.at(1).name, "surface-1");
  EXPECT_EQ(config.rig.assets.at(1).name, "asset-1");
  EXPECT_EQ(config.rig.assets.at(1).frame_count, 701);
  for (const NodeConfig& node : config.nodes) {
    EXPECT_TRUE(fs::is_directory(node.data_directory));
    EXPECT_EQ(read_file(get_segment_path(node.data_directory, 0)).value_or(""),
              node.role == Role::kVoter ? make_initial_log_file(make_sample_show(config.rig)) : "");
  }
}

TEST_F(InitializeClusterTest, DividesSurfacesAmongPairsAndNodesAmongRacks) {
  options = {.surface_count = 5, .sink_count = 4, .asset_count = 1, .spare_count = 1};
  const ClusterConfig config = initialize_cluster(directory, options).value();
  const Rig& rig = config.rig;
  EXPECT_EQ(config.find_node("sink-3"), rig.get_sink(3));
  EXPECT_EQ(config.get_node(rig.get_sink(3)).name, "sink-3");
  EXPECT_EQ(rig.get_pair_surfaces(1), (SurfaceSet{SurfaceId(3), SurfaceId(4)}));
  std::vector<std::size_t> racks;
  for (const auto node : rig.list_voters_and_sinks()) racks.push_back(rig.get_rack(node));
  EXPECT_THAT(racks, testing::ElementsAre(0, 1, 2, 0, 1, 2, 1, 0, 2));
  std::set<std::string> hosts{config.spares.at(0).host};
  for (const NodeConfig& node : config.nodes) {
    EXPECT_TRUE(hosts.insert(node.host).second);
    if (node.role != Role::kPlayer) continue;
    EXPECT_NE(node.rack, config.get_node(rig.get_partner(node.id)).rack);
  }
}

TEST(InitOptionsTest, DefaultIsOnePairPerStartedGroupOfSurfaces) {
  EXPECT_EQ(InitOptions{.surface_count = 1}.get_sink_count(), 2);
  EXPECT_EQ(InitOptions{.surface_count = kMaxDefaultPairSurfaceCount}.get_sink_count(), 2);
  EXPECT_EQ(InitOptions{.surface_count = kMaxDefaultPairSurfaceCount + 1}.get_sink_count(), 4);
  EXPECT_LE(InitOptions{.surface_count = kMaxSurfaceCount}.get_sink_count(), kMaxSinkCount);
  EXPECT_EQ(InitOptions{.sink_count = 1}.get_sink_count(), 1);
}

TEST_F(InitializeClusterTest, RefusesSinksThatDoNotFormPairs) {
  EXPECT_THAT(get_error({.sink_count = 0}), HasSubstr("--sinks is 0"));
  EXPECT_THAT(get_error({.sink_count = 3}), HasSubstr("--sinks is 3"));
  EXPECT_THAT(get_error({.surface_count = 1, .sink_count = 4}), HasSubstr("needs a surface"));
  EXPECT_THAT(get_error({.sink_count = 2, .rack_count = 1}), HasSubstr("--racks is 1"));
}

TEST_F(InitializeClusterTest, GivesEveryPlayerValidMedia) {
  const ClusterConfig config = initialize_cluster(directory, options).value();
  for (const NodeId player : config.rig.list_nodes(Role::kPlayer)) {
    const auto reader = ChunkReader::open_media(config.manifest, config.get_chunk_table_path(),
                                                config.get_node(player).media_directory);
    ChunkBuffer buffer{};
    EXPECT_TRUE(reader.value()->read_chunk({AssetId(1), 599 / kFramesPerChunk}, buffer));
  }
}

TEST_F(InitializeClusterTest, GeneratesPrivateAndUniqueSecrets) {
  const ClusterConfig first = initialize_cluster(directory, options).value();
  const ClusterConfig second = initialize_cluster(root.get_path() / "second", options).value();
  EXPECT_NE(first.cluster_key, second.cluster_key);
  EXPECT_NE(first.operator_token, second.operator_token);
  EXPECT_NE(first.nodes[0].marker_path, second.nodes[0].marker_path);
  for (const char* name : {"cluster.key", "operator.token", "viewer.token"}) {
    EXPECT_EQ(fs::status(directory / name).permissions(), fs::perms(0600)) << name;
  }
}

TEST_F(InitializeClusterTest, GivesEachNodeOfTheLargestRigItsOwnLoopbackHost) {
  options.surface_count = kMaxSurfaceCount;
  const ClusterConfig config = initialize_cluster(directory, options).value();
  std::set<std::string> hosts;
  for (const NodeConfig& node : config.nodes) hosts.insert(node.host);
  EXPECT_EQ(hosts.size(), 1027 + options.get_sink_count());
  EXPECT_THAT(hosts, testing::Each(testing::StartsWith("127.")));
}

TEST_F(InitializeClusterTest, DefaultLeadIsAtLeastThreeFramesAnd50Milliseconds) {
  EXPECT_EQ(get_default_lead_frames({24, 1}), 3);
  EXPECT_EQ(get_default_lead_frames({60, 1}), 3);
  EXPECT_EQ(get_default_lead_frames({60000, 1001}), 3);
  options.frame_rate = {120, 1};
  EXPECT_EQ(initialize_cluster(directory, options).value().rig.lead_frames, 6);
}

TEST_F(InitializeClusterTest, RejectsInvalidOptionsAndCreatesNothing) {
  EXPECT_THAT(get_error({.surface_count = 0}), HasSubstr("--surfaces is 0"));
  EXPECT_THAT(get_error({.surface_count = 513}), HasSubstr("from 1 to 512"));
  EXPECT_THAT(get_error({.voter_count = 2}), HasSubstr("--voters is 2"));
  EXPECT_THAT(get_error({.voter_count = 7}), HasSubstr("--voters is 7"));
  EXPECT_THAT(get_error({.asset_count = 0}), HasSubstr("--assets is 0"));
  EXPECT_THAT(get_error({.media_bytes = UINT64_MAX}), HasSubstr("--media-bytes is"));
  EXPECT_THAT(get_error({.lead_frames = 1}), HasSubstr("--lead-frames is 1"));
  EXPECT_THAT(get_error({.decode_us = 20'000}), HasSubstr("--decode-us is 20000"));
  EXPECT_TRUE(fs::is_empty(root.get_path()));
}

TEST_F(InitializeClusterTest, LeavesANonEmptyDirectoryUnchanged) {
  write_file(root.get_path() / "notes", "text");
  for (const char* suffix : {"", "missing/.."}) {
    directory = root.get_path() / suffix;
    EXPECT_THAT(get_error(options), HasSubstr("is not an empty directory"));
  }
  EXPECT_TRUE(fs::remove(root.get_path() / "notes"));
  EXPECT_TRUE(fs::is_empty(root.get_path()));
}

TEST_F(InitializeClusterTest, RemovesOnlyWhatItCreatedAfterAWriteError) {
  const FileSizeLimit limit(kChunkBytes);
  EXPECT_THAT(get_error(options), HasSubstr("File too large"));
  EXPECT_TRUE(fs::is_empty(root.get_path()));
  fs::create_directories(directory);
  EXPECT_THAT(get_error(options), HasSubstr("File too large"));
  EXPECT_TRUE(fs::is_empty(directory));
}

TEST_F(InitializeClusterTest, AcceptsOnlyValidSurfaceNames) {
  for (const char* name : {"", "upstage", "all", "-a", "../floor", "stage left"}) {
    options.surface_names = {"upstage", name};
    EXPECT_THAT(get_error(options), HasSubstr(fmt::format("--surfaces has \"{}\"", name)));
    EXPECT_FALSE(fs::exists(directory));
  }
  options.surface_names = {"upstage", "floor"};
  EXPECT_TRUE(initialize_cluster(directory, options).value().find_node("floor-b"));
  EXPECT_TRUE(fs::exists(directory / "media/floor-b/asset-0.media"));
}

}  // namespace
}  // namespace cuelock
