#include <gmock/gmock.h>

#include "config/initialize_cluster.h"
#include "maintenance/host_datagram.h"
#include "maintenance/maintenance_client.h"
#include "maintenance/maintenance_server.h"
#include "storage/log_format.h"
#include "system/address.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

constexpr NodeId kVoter{0};

class Maintenance : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(config_.get_budget_path()); }

  TemporaryDirectory directory_;
  const ClusterConfig config_ =
      initialize_cluster(directory_.get_path(),
                         {.surface_count = 1, .voter_count = 1, .asset_count = 1})
          .value();
  const EndpointResolver resolver_{config_};
  const sockaddr_in address_ = resolver_.get_address(kVoter);
  const LocalEndpoint endpoint_{config_, config_.nodes[0], resolver_, kVoter};
  Notifier input_;
  MaintenanceServer server_{endpoint_, Incarnation(7), [this] { input_.notify(); }};
};

TEST_F(Maintenance, PassesAProposalToTheProtocolThreadOnce) {
  const HostAssignment assignment{NodeId(2), 1, "spare-0"};
  EXPECT_EQ(MaintenanceClient(config_, kVoter).propose_assignment(assignment).value().incarnation,
            Incarnation(7));
  ASSERT_TRUE(wait_until_readable(input_.get_descriptor(), 1min));
  EXPECT_EQ(server_.take_proposal(), assignment);
  EXPECT_FALSE(server_.take_proposal());
}

TEST_F(Maintenance, RefusesAnotherKeyAnotherReceiverAndAnOversizedRequest) {
  ClusterConfig other = config_;
  ++other.maintenance_key[0];
  EXPECT_THAT(MaintenanceClient(other, kVoter).restart_process().error().message,
              testing::HasSubstr("another cluster key"));
  other = config_;
  other.nodes[0].name = "voter-1";
  EXPECT_FALSE(MaintenanceClient(other, kVoter).restart_process());
  EXPECT_FALSE(MaintenanceClient(config_, kVoter)
                   .propose_assignment({.spare = std::string(kMaxMaintenanceRequestBytes, 'x')}));
  EXPECT_FALSE(server_.get_stop_request());
  EXPECT_FALSE(server_.take_proposal());
}

TEST_F(Maintenance, CollectsTheLogWithoutItsPreallocatedSpace) {
  const auto path = get_segment_path(config_.nodes[0].data_directory, 0);
  const std::string records = read_file(path).value();
  std::filesystem::resize_file(path, 8U << 20U);
  const auto copy_directory = directory_.get_path() / "copy";
  EXPECT_LT(MaintenanceClient(config_, kVoter).collect_logs(copy_directory).value(), 1U << 20U);
  EXPECT_TRUE(read_file(get_segment_path(copy_directory, 0)).value().starts_with(records));
}

TEST_F(Maintenance, CollectsTheLogPastARunOfZeros) {
  const std::string bytes = "head" + std::string(2U << 20U, '\0') + "tail";
  write_file(get_segment_path(config_.nodes[0].data_directory, 0), bytes);
  const auto copy_directory = directory_.get_path() / "copy";
  ASSERT_TRUE(MaintenanceClient(config_, kVoter).collect_logs(copy_directory));
  EXPECT_TRUE(read_file(get_segment_path(copy_directory, 0)) == bytes);
}

TEST_F(Maintenance, CollectsTheLogPastASealedSegmentThatIsNotCompacted) {
  const auto& data_directory = config_.nodes[0].data_directory;
  const std::string reserve(1U << 20U, '\0');
  write_file(get_segment_path(data_directory, 0), "sealed" + reserve);
  write_file(get_segment_path(data_directory, 1), "current" + reserve);
  write_file(get_segment_path(data_directory, 2), reserve);
  const auto copy_directory = directory_.get_path() / "copy";
  ASSERT_TRUE(MaintenanceClient(config_, kVoter).collect_logs(copy_directory));
  EXPECT_TRUE(read_file(get_segment_path(copy_directory, 0)).value().starts_with("sealed"));
  EXPECT_TRUE(read_file(get_segment_path(copy_directory, 1)).value_or("").starts_with("current"));
}

TEST(HostDatagram, RejectsAnotherKeyAndEveryChangedOrTruncatedDatagram) {
  const ClusterKey key{1};
  for (const auto& content :
       {HostDatagram(HostAssignment{NodeId(3), 2, "spare"}), HostDatagram(LinkProbe{.index = 9})}) {
    const std::string datagram = seal_host_datagram(key, content);
    EXPECT_EQ(seal_host_datagram(key, open_host_datagram(key, datagram).value()), datagram);
    EXPECT_FALSE(open_host_datagram({2}, datagram));
    for (std::size_t index = 0; index < datagram.size(); ++index) {
      std::string changed = datagram;
      ++changed[index];
      EXPECT_FALSE(open_host_datagram(key, changed));
      EXPECT_FALSE(open_host_datagram(key, datagram.substr(0, index)));
    }
  }
}

}  // namespace
}  // namespace cuelock
