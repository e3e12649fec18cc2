#include <gmock/gmock.h>

#include "config/endpoint_resolver.h"
#include "config/initialize_cluster.h"
#include "deploy/node_operations.h"
#include "deploy/replace_node.h"
#include "deploy/rolling_restart.h"
#include "maintenance/host_inspection.h"
#include "maintenance/maintenance_client.h"
#include "system/temporary_directory.h"
#include "transfer/connection_acceptor.h"
#include "transfer/secure_stream.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

/// The maintenance port of an idle endpoint that runs `program_version`.
class FakeEndpoint {
 public:
  FakeEndpoint(const ClusterConfig& config, NodeId endpoint,
               const std::optional<std::string>& program_version)
      : acceptor_(
            "fake",
            get_deferred_addresses(EndpointResolver(config).get_addresses(endpoint)).front(),
            [](in_addr) { return true; },
            [this, &config, program_version](Connection connection, const StopSignal&, auto&) {
              SecureStream stream(std::move(connection), config.maintenance_key,
                                  Connection::Side::kServer, 1min);
              stream.send_message({});
              const auto request = decode_maintenance_message<MaintenanceRequest>(
                  stream.receive_message(kMaxMaintenanceRequestBytes));
              if (request.value().verb == MaintenanceVerb::kRestart) was_restarted_ = true;
              stream.send_message(fmt::format(
                  R"({{"node":null,"incarnation":{{"value":1}},"assignments":[]{}}})",
                  program_version ? fmt::format(R"(,"program_version":"{}")", *program_version)
                                  : ""));
            }) {}

  [[nodiscard]] bool was_restarted() const { return was_restarted_; }

 private:
  std::atomic<bool> was_restarted_ = false;
  ConnectionAcceptor acceptor_;
};

class ReleaseCheck : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  const ClusterConfig config_ =
      initialize_cluster(directory_.get_path(),
                         {.surface_count = 1, .voter_count = 1, .asset_count = 1, .spare_count = 1})
          .value();
  const NodeId spare_ = config_.spares.at(0).id;
  const ProgressHandler ignore_progress_ = [](const std::string&) {};
};

TEST_F(ReleaseCheck, RestartRefusesARigOfAnEarlierRelease) {
  const FakeEndpoint sink(config_, config_.rig.get_first_sink(), std::nullopt);
  const FakeEndpoint spare(config_, spare_, std::nullopt);
  const auto result = restart_endpoints(config_, {spare_}, ignore_progress_);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("stop every node"));
  EXPECT_FALSE(spare.was_restarted());
}

TEST_F(ReleaseCheck, ReplaceRefusesASpareOfAnEarlierRelease) {
  const FakeEndpoint spare(config_, spare_, std::nullopt);
  const auto result = replace_node(config_, NodeId(0), spare_, ignore_progress_);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("spare-0 runs version 0.1.0"));
}

TEST_F(ReleaseCheck, AcceptsAnotherPatchRelease) {
  const FakeEndpoint spare(config_, spare_, std::string(get_program_version()) + "9");
  EXPECT_TRUE(MaintenanceClient(config_, spare_).get_state());
  EXPECT_TRUE(check_release(config_, spare_));
}

}  // namespace
}  // namespace cuelock
