#include "config/endpoints.h"

#include <gmock/gmock.h>

#include "config/client_config.h"
#include "config/initialize_cluster.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

class Replacements : public testing::Test {
 protected:
  Replacements() {
    hosts_.merge_assignment({sink_, 2, "spare-0"});
    hosts_.merge_assignment({NodeId(0), 4, ""});
    apply_host_table(config_, hosts_);
    for (const NodeId node : {sink_, NodeId(0)})
      std::filesystem::create_directories(config_.get_node(node).data_directory);
  }

  TemporaryDirectory directory_;
  ClusterConfig config_ =
      initialize_cluster(directory_.get_path(),
                         {.surface_count = 1, .voter_count = 1, .asset_count = 1, .spare_count = 1})
          .value();
  NodeId sink_ = config_.rig.get_first_sink();
  HostTable hosts_;
};

TEST_F(Replacements, NodeOfARemovedSpareRunsOnItsOwnHostWithTheSparesData) {
  const auto spare_directory = config_.get_node(sink_).data_directory;
  config_.spares.clear();
  apply_host_table(config_, hosts_);
  EXPECT_EQ(find_assigned_node(config_, hosts_, sink_), sink_);
  EXPECT_EQ(config_.get_node(sink_).data_directory, spare_directory);
  std::filesystem::remove(spare_directory);
  apply_host_table(config_, hosts_);
  EXPECT_EQ(config_.get_node(sink_).data_directory, config_.directory / "data/sink/sink.2");
}

TEST_F(Replacements, DataDirectoriesReplaceAMissingOrDamagedFile) {
  for (const auto* name : {"sink.1", "sink.9x", "sink.256", "sink.3.backup", "sink", "other.7"})
    std::filesystem::create_directory(config_.spares[0].data_directory / name);
  EXPECT_EQ(load_cluster_config(config_.directory).value().hosts.list_assignments(),
            hosts_.list_assignments());
  write_file(config_.directory / "replacements.toml", std::string(100, '\0'));
  EXPECT_EQ(load_cluster_config(config_.directory).value().hosts.list_assignments(),
            hosts_.list_assignments());
}

TEST_F(Replacements, ProcessReadsOnlyTheDataDirectoriesThatConcernIt) {
  const ClusterConfig config = load_client_config(config_.directory).value();
  EXPECT_TRUE(config.hosts.list_assignments().empty());
  EXPECT_THAT(load_endpoint_host_table(config, sink_).list_assignments(),
              testing::ElementsAre(hosts_.get_assignment(sink_)));
  EXPECT_EQ(load_endpoint_host_table(config, NodeId(0)).list_assignments(),
            hosts_.list_assignments());
}

TEST_F(Replacements, SpareLearnsThatItsNodeHasReturned) {
  std::filesystem::create_directories(config_.directory / "data/sink/sink.3");
  const ClusterConfig config = load_client_config(config_.directory).value();
  EXPECT_EQ(load_endpoint_host_table(config, config.spares[0].id).get_assignment(sink_),
            (HostAssignment{sink_, 3, ""}));
}

TEST_F(Replacements, DataDirectoryOfAnotherClusterProvesNothing) {
  const auto read_generation = [&](const std::string& cluster_id) {
    write_file(config_.get_node(sink_).data_directory / "identity",
               fmt::format("0123456789abcdef\nversion = 1\ncluster_id = {}\n", cluster_id));
    return load_cluster_config(config_.directory).value().hosts.get_assignment(sink_).generation;
  };
  EXPECT_EQ(read_generation(config_.cluster_id), 2);
  EXPECT_EQ(read_generation(generate_cluster_id()), 0);
}

TEST_F(Replacements, FileOfAnotherClusterIsIgnored) {
  update_replacements_file(config_, hosts_);
  std::filesystem::remove_all(config_.directory / "data");
  EXPECT_EQ(load_host_table(config_).list_assignments(), hosts_.list_assignments());
  config_.cluster_id = generate_cluster_id();
  EXPECT_TRUE(load_host_table(config_).list_assignments().empty());
}

TEST_F(Replacements, FileOfVersion1IsRead) {
  write_file(config_.directory / "replacements.toml",
             "version = 1\n[[nodes]]\nname = 'sink'\ngeneration = 7\nspare = 'spare-0'\n");
  EXPECT_EQ(load_host_table(config_).get_assignment(sink_), (HostAssignment{sink_, 7, "spare-0"}));
}

TEST_F(Replacements, WarnsOfADamagedFileButNotOfAMissingOne) {
  const auto capture_warnings = [&] {
    testing::internal::CaptureStderr();
    EXPECT_TRUE(load_cluster_config(config_.directory));
    return testing::internal::GetCapturedStderr();
  };
  EXPECT_EQ(capture_warnings(), "");
  write_file(config_.directory / "replacements.toml", "damaged");
  EXPECT_NE(capture_warnings().find("replacements.toml"), std::string::npos);
}

}  // namespace
}  // namespace cuelock
