#include "config/control_config.h"

#include <gmock/gmock.h>

#include "config/cluster_file.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// `text` starts on line 7, inside the table `control`.
Result<ControlConfig> parse_control_table(std::string_view text) {
  const TemporaryDirectory directory;
  write_file(directory.get_path() / "cluster.toml", R"(version = 1
cluster_id = "test"
frame_rate = 60
surfaces = [{name = "wall"}]
nodes = {voter-0.host = "a", voter-1.host = "b", voter-2.host = "c", sink.host = "d", )"
                                                    R"(wall-a.host = "e", wall-b.host = "f"}
[control]
)" + std::string(text));
  return read_cluster_file(directory.get_path()).map([](const auto& cluster) {
    return cluster.control;
  });
}

TEST(ControlConfig, AllowsOnlyLoopbackByDefault) {
  const auto config = parse_control_table("").value();
  EXPECT_EQ(config.find_console(Ipv4Address(0x7f010203)), "127.1.2.3");
  EXPECT_EQ(config.find_console(Ipv4Address(0xc0000201)), std::nullopt);
}

TEST(ControlConfig, ReadsFloatingAddressesAndInputsOfAllVoters) {
  const auto config = parse_control_table(R"(floating_addresses = ["192.0.2.10"]
msc = [{voter = "all", port = 6004}])")
                          .value();
  EXPECT_EQ(config.floating_addresses, std::vector{Ipv4Address(0xc000020a)});
  EXPECT_TRUE(config.msc_inputs.at(0).endpoint.is_on_voter(NodeId(2)));
}

TEST(ControlConfig, RejectsInvalidSharedInputs) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {R"(floating_addresses = ["239.1.1.1"])", "not a unicast address"},
      {R"(floating_addresses = ["0.0.0.0"])", "not a unicast address"},
      {R"(floating_addresses = ["192.0.2.10", "192.0.2.10"])", "has 192.0.2.10 twice"},
      {R"(broadcast_addresses = ["192.0.2.10"])", "must be a broadcast or multicast address"},
      {"floating_addresses = ['192.0.2.11']\nbroadcast_addresses = ['192.0.2.11']", "must be a"},
      {R"(msc = [{voter = "all", path = "midi"}])", "excludes voter"},
      {R"(msc = [{voter = "all", port = 1, broadcast = "192.0.2.255"}])", "excludes voter"},
      {R"(msc = [{voter = "all", port = 7812}])", "voter-0 already uses"},
      {R"(msc = [{voter = "all", port = 1}, {voter = "voter-2", port = 1}])", "duplicate"},
      {R"(msc = [{voter = "voter-2", port = 1}, {voter = "all", port = 1}])", "duplicate"}};
  for (const auto& [text, expected] : cases) {
    const auto result = parse_control_table(text);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected));
  }
}

TEST(ControlConfig, AllowsListedSubnetsAndNamedConsoles) {
  const auto config = parse_control_table(R"(allowed_sources = ["192.0.2.0/25", "203.0.113.9"]
consoles = {lx-main = ["192.0.2.5", "198.51.100.5"]})")
                          .value();
  EXPECT_EQ(config.find_console(Ipv4Address(0xc000027f)), "192.0.2.127");
  EXPECT_EQ(config.find_console(Ipv4Address(0xcb007109)), "203.0.113.9");
  EXPECT_EQ(config.find_console(Ipv4Address(0xc0000205)), "lx-main");
  EXPECT_EQ(config.find_console(Ipv4Address(0xc6336405)), "lx-main");
  for (const auto address : {0xc0000280U, 0xcb007108U, 0x7f000001U})
    EXPECT_EQ(config.find_console(Ipv4Address(address)), std::nullopt);
  EXPECT_EQ(parse_control_table("allowed_sources = '0.0.0.0/0'")->find_console(Ipv4Address(1)),
            "0.0.0.1");
}

TEST(ControlConfig, RanksTheReadersOfEachSourceInFileOrder) {
  const auto readers = parse_control_table(R"(timecode = [
  {voter = "voter-2", source = "main", protocol = "LTC", path = "/run/ltc", channel = 2},
  {voter = "voter-0", source = "other", protocol = "mtc", path = "midi"},
  {voter = "voter-1", source = "main", protocol = "Art-Net", broadcast = "192.0.2.255"}])")
                           .value()
                           .timecode_readers;
  ASSERT_EQ(readers.size(), 3);
  EXPECT_EQ(std::tie(readers[0].rank, readers[1].rank, readers[2].rank), std::tuple(0, 0, 1));
  EXPECT_EQ(readers[0].audio.channel_index, 1);
  EXPECT_TRUE(readers[1].endpoint.path.is_absolute());
  EXPECT_EQ(readers[2].endpoint.port, 6454);
  EXPECT_EQ(readers[2].endpoint.broadcast_address, Ipv4Address(0xc00002ff));
}

TEST(ControlConfig, ErrorsNameTheLineAndTheKey) {
  for (const auto& [text, expected] : std::vector<std::pair<std::string, std::string>>{
           {"allowed_sources = ['192.0.2.0/33']", "allowed_sources is invalid"},
           {"allowed_sources = ['desk']", "allowed_sources is invalid"},
           {"consoles = {a = '192.0.2.1', b = '192.0.2.1'}", "consoles.b is a duplicate"},
           {"msc = [{voter = 'sink', port = 6004}]", "msc[0].voter is \"sink\""},
           {"msc = [{voter = 'voter-0'}]", "msc[0].path or port is required"},
           {"msc = [{voter = 'voter-0', port = 1, path = 'a'}]", "msc[0].path excludes port"},
           {"msc = [{voter = 'voter-0', port = 7812}]", "msc[0].port is 7812"},
           {"msc = [{voter = 'voter-0', path = 'a'}, {voter = 'voter-0', path = './a'}]",
            "msc[1].path is a duplicate"},
           {"msc = [{voter = 'voter-0', port = 1, broadcast = '0.0.0.0'}]",
            "msc[0].broadcast must be a broadcast address"},
           {"msc = [{voter = 'voter-0', port = 1, broadcast = '192.0.2.255'},"
            "{voter = 'voter-1', port = 1, broadcast = '192.0.2.255'}]",
            "msc[1].broadcast reaches two voters"},
           {"timecode = [{protocol = 'vitc'}]", "timecode[0].protocol is \"vitc\""},
           {"timecode = [{protocol = 'mtc', port = 1}]", "timecode[0].port is not a known key"}}) {
    const auto config = parse_control_table(text);
    ASSERT_FALSE(config.has_value()) << text;
    EXPECT_THAT(config.error().message, testing::HasSubstr(":7: control." + expected));
  }
}

}  // namespace
}  // namespace cuelock
