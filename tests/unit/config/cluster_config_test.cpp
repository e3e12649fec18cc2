#include "config/cluster_config.h"

#include <gmock/gmock.h>

#include "config/manifest_file.h"
#include "config/secrets.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

constexpr std::string_view kClusterFile = R"(version = 1
cluster_id = "tour"
frame_rate = "50"
surfaces = [{name = "wall", optional = true}]
[nodes.voter-0]
host = "127.0.0.1"
http_port = 8080
[nodes.sink]
host = "localhost"
data_directory = "/srv/sink/"
[nodes.wall-a]
host = "127.0.0.3"
[nodes.wall-b]
host = "127.0.0.4"
)";

class ClusterConfigTest : public testing::Test {
 protected:
  ClusterConfigTest() {
    write_file(directory / "cluster.toml", kClusterFile);
    write_manifest_file(directory,
                        {{{{"intro", 600}, 4096, 600}, {{"outro", 10}, 4096, 10}}, "00"});
    generate_secrets(directory);
  }

  /// Loads the directory with the first `original` in one file replaced.
  Result<ClusterConfig> load_edited(std::string_view original, std::string_view replacement,
                                    std::string_view file_name = "cluster.toml") const {
    const std::string text = read_file(directory / file_name).value();
    write_file(directory / file_name,
               std::string(text).replace(text.find(original), original.size(), replacement));
    auto config = load_cluster_config(directory);
    write_file(directory / file_name, text);
    return config;
  }

  static std::string get_error(const Result<ClusterConfig>& config) {
    return config ? "accepted" : config.error().message;
  }

  TemporaryDirectory root;
  std::filesystem::path directory = root.get_path();
};

TEST_F(ClusterConfigTest, ReadsValuesAndAppliesDefaults) {
  const ClusterConfig config = load_cluster_config(directory).value();
  EXPECT_EQ(config.rig.voter_count, 1);
  EXPECT_EQ(config.rig.frame_rate, (FrameRate{50, 1}));
  EXPECT_EQ(config.rig.lead_frames, 3);
  EXPECT_TRUE(config.rig.surfaces.at(0).optional);
  EXPECT_EQ(config.rig.assets.at(1).frame_count, 10);
  EXPECT_FALSE(config.split_player_cores);
  EXPECT_EQ(config.nodes.at(0).get_http_url(), "http://127.0.0.1:8080");
  EXPECT_EQ(config.nodes.at(1).get_http_url(), "http://localhost:7811");
  EXPECT_EQ(config.nodes.at(1).data_directory, "/srv/sink");
  EXPECT_EQ(config.nodes.at(3).media_directory, directory / "media/wall-b");
}

TEST_F(ClusterConfigTest, ReadsASecondHostThatIsOnNoOtherNetwork) {
  const auto add_second_host = [&](std::string_view host) {
    return load_edited("http_port", fmt::format("second_host = {:?}\nhttp_port", host));
  };
  const ClusterConfig config = add_second_host("127.1.0.1").value();
  EXPECT_THAT(config.nodes.at(0).list_http_urls(),
              testing::ElementsAre("http://127.0.0.1:8080", "http://127.1.0.1:8080"));
  EXPECT_THAT(config.nodes.at(1).list_hosts(), testing::ElementsAre("localhost"));
  EXPECT_THAT(get_error(add_second_host("127.1")), HasSubstr("7: nodes.voter-0.second_host is"));
  EXPECT_THAT(get_error(add_second_host("127.0.0.1")), HasSubstr("which is also a host"));
  EXPECT_THAT(get_error(add_second_host("127.0.0.3")), HasSubstr("which is also a second_host"));
}

TEST_F(ClusterConfigTest, AcceptsAFrameRateWithoutQuotes) {
  EXPECT_EQ(load_edited("\"50\"", "25").value().rig.frame_rate, (FrameRate{25, 1}));
  EXPECT_EQ(load_edited("\"50\"", "59.94").value().rig.frame_rate, (FrameRate{60000, 1001}));
}

TEST_F(ClusterConfigTest, AcceptsFilesSavedOnWindows) {
  const ClusterConfig expected = load_cluster_config(directory).value();
  for (const char* name : {"cluster.toml", "manifest.toml", "cluster.key", "operator.token"}) {
    std::string text = "\xEF\xBB\xBF";
    for (const char character : read_file(directory / name).value() + "\n") {
      if (character == '\n') text += '\r';
      text += character;
    }
    write_file(directory / name, text);
  }
  const ClusterConfig actual = load_cluster_config(directory).value();
  EXPECT_EQ(actual.nodes.back().host, expected.nodes.back().host);
  EXPECT_EQ(actual.cluster_key, expected.cluster_key);
  EXPECT_EQ(actual.operator_token, expected.operator_token);
}

TEST_F(ClusterConfigTest, ErrorsNameTheLineAndTheKey) {
  const std::vector<std::array<std::string, 3>> cases{
      {"version = 1", "version = 2\nnew_key = 1", "1: version is 2"},
      {"version = 1", "", "1: version is missing"},
      {"tour", "../tour", "2: cluster_id is \"../tour\""},
      {"frame_rate", "framerate", "3: framerate is not a known key"},
      {"\"50\"", "0", "3: frame_rate is invalid"},
      {"surfaces", "lead_frames = 1\nsurfaces", "4: lead_frames is 1"},
      {"true", "\"yes\"", "4: surfaces[0].optional must be true or false"},
      {"true}", "true}, {name = 'wall'}", "4: surfaces[1].name is a duplicate"},
      {"true}", "true}, 7", "4: surfaces must be an array of 1 to 512 tables"},
      {"{name = \"wall\", optional = true}", "", "4: surfaces must be an array of 1 to"},
      {"voter-0", "voter-1", "5: nodes.voter-1 is not a node"},
      {"[nodes.sink]", "[nodes.voter-1]\n[nodes.sink]", "5: nodes has 2 voters"},
      {"[nodes.sink]", "[nodes.sink-1]\n[nodes.sink-2]\n[nodes.sink]", "5: nodes has 3 sinks"},
      {"127.0.0.1", "127.0.1", "6: nodes.voter-0.host is \"127.0.1\""},
      {"127.0.0.1", "0.0.0.0", "6: nodes.voter-0.host is"},
      {"127.0.0.1", "127.0.0.1:80", "6: nodes.voter-0.host is"},
      {"8080", "\"8080\"", "7: nodes.voter-0.http_port must be an integer"},
      {"8080", "65536", "7: nodes.voter-0.http_port is 65536"},
      {"8080", "8080\nhttp_port = 1", "8: Error while parsing key-value pair: cannot redefine"},
      {"/srv/sink/", "data/./voter-0/", "10: nodes.sink.data_directory is a duplicate: voter-0"},
      {"127.0.0.3", "127.0.0.1", "11: nodes.wall-a.cluster_port is a duplicate: voter-0"},
      {"host = \"127.0.0.3\"", "", "11: nodes.wall-a.host is missing"},
      {"host = \"127.0.0.3\"", "http_port = 1", "12: nodes.wall-a.http_port is not a known key"},
      {"wall-b", "wall-c", "13: nodes.wall-c is not a node"},
      {"[nodes.wall-b]\nhost = \"127.0.0.4\"", "", "5: nodes.wall-b is missing"}};
  for (const auto& [original, replacement, expected] : cases) {
    EXPECT_THAT(get_error(load_edited(original, replacement)),
                HasSubstr("cluster.toml:" + expected));
  }
}

TEST_F(ClusterConfigTest, RejectsDeepNestingWithoutOverflowingTheStack) {
  std::string key;
  for (int depth = 0; depth < 500'000; ++depth) key += "a.";
  EXPECT_THAT(get_error(load_edited("nodes.", key)), HasSubstr(":5: a line may have at most"));
  EXPECT_THAT(get_error(load_edited("8080", std::string(500'000, '['))), HasSubstr("nested"));
}

TEST_F(ClusterConfigTest, RejectsAnEditedManifest) {
  EXPECT_THAT(get_error(load_edited("intro", "opening", "manifest.toml")),
              HasSubstr("manifest.toml:3: media_version does not match"));
  EXPECT_THAT(get_error(load_edited("outro", "intro", "manifest.toml")),
              HasSubstr("assets[1].name is a duplicate"));
  EXPECT_THAT(get_error(load_edited("intro", "../intro", "manifest.toml")),
              HasSubstr("assets[0].name must be a relative path"));
}

TEST_F(ClusterConfigTest, ReadsMediaRates) {
  const auto global = load_edited("version = 1", "version = 1\nverify_mb_per_second = 7");
  EXPECT_EQ(global.value().verify_rate, 7'000'000);
  const auto own = load_edited("[nodes.wall-b]", "[nodes.wall-b]\nverify_mb_per_second = 0");
  EXPECT_EQ(own.value().nodes.at(2).verify_rate, std::nullopt);
  EXPECT_EQ(own.value().nodes.at(3).verify_rate, 0);
}

TEST_F(ClusterConfigTest, RejectsInvalidSecrets) {
  write_file(directory / "viewer.token", read_file(directory / "operator.token").value());
  EXPECT_THAT(get_error(load_cluster_config(directory)), HasSubstr("viewer.token must differ"));
  for (const char* token : {"", "\n", "short", "0123456789abcdef\r\nHeader:value"}) {
    write_file(directory / "operator.token", token);
    EXPECT_THAT(get_error(load_cluster_config(directory)), HasSubstr("operator.token must hold"));
  }
  for (const std::string& key : {std::string(62, 'a'), std::string(62, 'a') + "zz"}) {
    write_file(directory / "cluster.key", key);
    EXPECT_THAT(get_error(load_cluster_config(directory)), HasSubstr("64 hexadecimal digits"));
  }
}

}  // namespace
}  // namespace cuelock
