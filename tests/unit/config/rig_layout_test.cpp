#include "config/rig_layout.h"

#include <gmock/gmock.h>

#include "config/cluster_file.h"
#include "config/initialize_cluster.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

class RigLayoutTest : public testing::Test {
 protected:
  [[nodiscard]] ClusterConfig make_renamed(const std::string& name, std::int64_t revision) const {
    ClusterConfig renamed = config_;
    renamed.rig.revision = revision;
    Surface& surface = renamed.rig.surfaces[1];
    surface.former_names = {std::exchange(surface.name, name)};
    for (NodeConfig& node : renamed.nodes) node.name = renamed.rig.get_node_name(node.id);
    return renamed;
  }
  [[nodiscard]] std::string read_cluster_text() const {
    return read_file(config_.directory / kClusterFileName).value();
  }

  TemporaryDirectory directory_{testing::TempDir()};
  ClusterConfig config_ =
      initialize_cluster(directory_.get_path() / "cluster",
                         {.surface_count = 2, .voter_count = 1, .asset_count = 1, .spare_count = 1})
          .value();
};

TEST_F(RigLayoutTest, RenamedPlayerKeepsItsProcessNameAndDirectories) {
  const std::string layout = format_layout(make_renamed("top", 1));
  ASSERT_TRUE(install_layout(config_.directory, layout));
  const ClusterConfig installed = load_cluster_config(config_.directory).value();
  EXPECT_EQ(format_layout(installed), layout);
  const NodeId player = config_.find_node("surface-1-b").value();
  EXPECT_EQ(installed.find_node("top-b"), player);
  EXPECT_EQ(installed.find_node("surface-1-b"), player);
  EXPECT_EQ(installed.get_process_name(player), "surface-1-b");
  EXPECT_EQ(installed.get_node(player).media_directory, config_.get_node(player).media_directory);
  EXPECT_EQ(hash_node_table(installed), hash_node_table(config_));
}

TEST_F(RigLayoutTest, InstallationRefusesEveryOtherLayoutWithoutAHigherRevision) {
  const std::string layout = format_layout(make_renamed("top", 2));
  ASSERT_TRUE(install_layout(config_.directory, layout));
  const std::string text = read_cluster_text();
  EXPECT_TRUE(install_layout(config_.directory, layout));

  ClusterConfig foreign = make_renamed("top", 3);
  foreign.cluster_id = "other";
  ClusterConfig other_revision = make_renamed("top", 1);
  ClusterConfig same_revision = make_renamed("top", 2);
  same_revision.rig.surfaces[0].state = SurfaceState::kRemoved;
  for (const std::string& refused :
       {format_layout(foreign), format_layout(other_revision), format_layout(same_revision),
        std::string("version = 1\n"), std::string("[")}) {
    EXPECT_FALSE(install_layout(config_.directory, refused)) << refused;
    EXPECT_EQ(read_cluster_text(), text);
  }
}

}  // namespace
}  // namespace cuelock
