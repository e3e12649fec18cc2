#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "config/endpoints.h"
#include "config/secrets.h"
#include "deploy/generate_rig.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kRig = R"(version = 1
voters = ["a", "b", "c"]
sink = "c"
spares = ["s", "s"]
groups = [{ name = "stage", surfaces = ["wall"] }]
[settings]
frame_rate = 50
lead_frames = 4
[hosts]
a = { address = "192.0.2.1", rack = "left" }
b = { address = "192.0.2.2", rack = "right" }
c = { address = "192.0.2.3", rack = 3 }
p = { address = "192.0.2.4", rack = "Right " }
s = { address = "192.0.2.5", rack = "left" }
[[surfaces]]
name = "wall"
players = ["a", "p"]
optional = true
)";

class RigFile : public testing::Test {
 protected:
  Result<RigPlan> generate_edited(const std::string& original = "", const std::string& edited = "",
                                  const fs::path& key_directory = {}) {
    write_file(rig_path_, boost::replace_first_copy(std::string(kRig), original, edited));
    return generate_rig(rig_path_, output_directory_, key_directory);
  }
  ClusterConfig load_host(const std::string& name) const {
    return load_cluster_config(output_directory_ / name).value();
  }

  TemporaryDirectory directory_;
  fs::path rig_path_ = directory_.get_path() / "rig.toml";
  fs::path output_directory_ = directory_.get_path() / "hosts";
};

TEST_F(RigFile, GivesEachHostItsPortsAndOnlyItsSecrets) {
  ASSERT_TRUE(generate_edited());
  const auto voter = load_host("a");
  EXPECT_EQ(voter.rig.lead_frames, 4);
  EXPECT_TRUE(voter.rig.surfaces[0].optional);
  EXPECT_EQ(find_endpoint(voter, "wall-a")->cluster_port, 7819);
  EXPECT_EQ(find_endpoint(voter, "s_2")->http_port, 7821);
  EXPECT_EQ(*read_file(voter.directory / "units"),
            "cuelock@voter-0.service\ncuelock@wall-a.service\n");
  EXPECT_FALSE(fs::exists(voter.directory / "data/voter-1"));
  EXPECT_FALSE(fs::exists(output_directory_ / "p/operator.token"));
  EXPECT_FALSE(fs::exists(output_directory_ / "operator/cluster.key"));
  EXPECT_THAT(*read_file(output_directory_ / "operator/show.toml"), HasSubstr("stage"));
  for (const auto* name : {"a", "p", "s", "operator"}) {
    EXPECT_EQ(load_host(name).maintenance_key, voter.maintenance_key);
    EXPECT_THAT(list_exposed_secrets(load_host(name)), ElementsAre());
  }
  fs::permissions(voter.directory / "cluster.key", fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(list_exposed_secrets(voter), ElementsAre(HasSubstr("cluster.key")));
}

TEST_F(RigFile, GivesASecondAddressToEveryProcessOfItsHost) {
  ASSERT_TRUE(generate_edited("rack = \"left\"", "second_address = '198.51.100.1', rack = 'left'"));
  for (const auto* name : {"voter-0", "wall-a"}) {
    EXPECT_THAT(find_endpoint(load_host("operator"), name)->list_hosts(),
                ElementsAre("192.0.2.1", "198.51.100.1"));
  }
  EXPECT_THAT(find_endpoint(load_host("a"), "sink")->list_hosts(), ElementsAre("192.0.2.3"));
}

TEST_F(RigFile, AddsASecondSinkToAnExistingCluster) {
  ASSERT_TRUE(generate_edited());
  const auto previous = load_host("a");
  output_directory_ += "-2";
  ASSERT_TRUE(generate_edited(R"(sink = "c")", R"(sinks = ["c", "p"])", previous.directory));
  const auto config = load_host("p");
  EXPECT_EQ(config.cluster_key, previous.cluster_key);
  EXPECT_EQ(config.operator_token, previous.operator_token);
  EXPECT_EQ(config.get_node(config.rig.get_sink(1)).host, "192.0.2.4");
  std::vector<std::size_t> racks;
  for (const auto node : config.rig.list_voters_and_sinks())
    racks.push_back(config.rig.get_rack(node));
  EXPECT_THAT(racks, ElementsAre(0, 1, 2, 2, 1));
}

TEST_F(RigFile, NamesTheLineOfEachErrorAndWritesNothing) {
  const std::vector<std::array<std::string, 3>> cases{
      {"version = 1", "version = 2", ":1: version is 2"},
      {"rack = 3", "rack = 'LEFT'", ":2: voters is unsafe: rack \"left\" holds a majority"},
      {R"(["a", "p"])", R"(["b", "p"])", ":17: surfaces[0].players is unsafe"},
      {R"(["a", "p"])", R"(["p"])", ":17: surfaces[0].players has 1 hosts"},
      {R"(, "c"])", "]", ":2: voters has 2 hosts"},
      {R"(sink = "c")", R"(sink = "x")", ":3: sink has \"x\", which is not in the table hosts"},
      {R"(sink = "c")", R"(sinks = ["b", "p"])", ":3: sinks is unsafe: rack \"right\" holds both"},
      {R"(sink = "c")", R"(sinks = ["a", "b", "c"])", ":3: sinks has 3 hosts"},
      {R"(sink = "c")", "sink = 'c'\nsinks = ['c']", ":3: sink must not be given with sinks"},
      {R"(["s", "s"])", "[]", ":14: hosts.s runs nothing"},
      {R"(["wall"])", R"(["floor"])", ":5: groups[0].surfaces is invalid"},
      {"192.0.2.2", "192.0.2.1", ":11: hosts.b.address is a duplicate"},
      {"rack = 3", "rack = 3, second_address = '192.0.2.1'",
       ":12: hosts.c.second_address is a dup"},
      {"192.0.2.2", "0.0.0.0", ":11: hosts.b.address is \"0.0.0.0\""},
      {"\ns = {", "\n'../s' = {", ":14: hosts.../s is"},
      {"lead_frames = 4", "lead_frames = 0", ":8: lead_frames is 0"},
      {"lead_frames = 4", "profile = 'player'", ":8: settings.profile is not a setting"},
      {"optional", "optinal", ":18: surfaces[0].optinal is not a known key"},
      {"sink =", "accepted_risks = 'all'\nsink =", ":3: accepted_risks has \"all\""}};
  for (const auto& [original, edited, expected] : cases) {
    const auto plan = generate_edited(original, edited);
    ASSERT_FALSE(plan) << edited;
    EXPECT_THAT(plan.error().message, HasSubstr("rig.toml" + expected));
    EXPECT_FALSE(fs::exists(output_directory_));
  }
}

TEST_F(RigFile, AcceptsADeclaredRisk) {
  const auto plan =
      generate_edited(R"("b", "c"])", "'b', 'a']\naccepted_risks = ['voters_share_rack']");
  EXPECT_THAT(plan.value().risks, ElementsAre("rack \"left\" holds a majority of the voters"));
}

TEST_F(RigFile, UpdateKeepsTheIdentityAndHasNoCueLog) {
  ASSERT_TRUE(generate_edited());
  const auto original = load_host("a");
  EXPECT_THAT(generate_edited().error().message, HasSubstr("is not an empty directory"));
  output_directory_ += "-2";
  EXPECT_THAT(generate_edited("= 50", "= 60", original.directory).error().message,
              HasSubstr("changes the frame rate"));
  ASSERT_TRUE(generate_edited("192.0.2.1", "192.0.2.9", original.directory));
  const auto updated = load_host("a");
  EXPECT_EQ(updated.nodes[0].host, "192.0.2.9");
  EXPECT_EQ(updated.cluster_id, original.cluster_id);
  EXPECT_EQ(updated.cluster_key, original.cluster_key);
  EXPECT_TRUE(fs::is_empty(updated.directory / "data"));
}

TEST_F(RigFile, RefusesTheNameOfASpareThatWasRemovedWithANode) {
  ASSERT_TRUE(generate_edited(R"(["s", "s"])", R"(["s"])"));
  const auto original = load_host("a");
  HostTable hosts;
  hosts.merge_assignment({original.rig.get_first_sink(), 1, "s_2"});
  update_replacements_file(original, hosts);
  output_directory_ += "-2";
  const auto plan = generate_edited("", "", original.directory);
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error().message, HasSubstr("was removed while it ran sink"));
}

TEST_F(RigFile, MovedVoterNeverReusesADiskOrAMarker) {
  ASSERT_TRUE(generate_edited());
  std::vector<NodeConfig> history{load_host("a").nodes[0]};
  for (const auto* spare : {"s", "", "s"}) {
    HostTable hosts;
    hosts.merge_assignment({NodeId(0), std::ssize(history), spare});
    update_replacements_file(load_host("a"), hosts);
    const NodeConfig moved = load_host("a").nodes[0];
    EXPECT_EQ(moved.host, *spare == 's' ? "192.0.2.5" : "192.0.2.1");
    for (const NodeConfig& earlier : history) {
      EXPECT_NE(moved.data_directory, earlier.data_directory);
      EXPECT_NE(moved.marker_path, earlier.marker_path);
    }
    history.push_back(moved);
  }
}

}  // namespace
}  // namespace cuelock
