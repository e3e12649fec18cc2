#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "deploy/replace_node.h"
#include "http/test_server.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

/// A sink whose first status is that of a tick after a stall.
class ReplaceGuard : public testing::Test {
 protected:
  ReplaceGuard() {
    status_.recovery_state.reset();
    status_.surfaces[0].standby.reset();
    first_status_ = status_;
    config_.nodes.back().http_port = sink_.get_port();
  }

  Result<> check_node(NodeId node) {
    sink_.start_thread();
    return check_replaceable(ClusterClient(config_), config_.rig, VoterSet(1), node);
  }

  ClusterConfig config_{.rig = make_control_rig(),
                        .nodes = std::vector<NodeConfig>(4, {.host = "127.0.0.1"}),
                        .operator_token = "operator"};
  const NodeId player_ = config_.rig.get_player(SurfaceId(0), 0);
  ClusterStatus status_ = make_healthy_status(config_.rig);
  ClusterStatus first_status_;
  TestServer sink_{config_.rig,
                   config_.rig.get_first_sink(),
                   {.host = "127.0.0.1", .operator_token = "operator"},
                   {.on_input = [this] {
                     if (sink_.take_input().status_requested)
                       sink_.deliver_status(std::exchange(first_status_, status_));
                   }}};
};

TEST_F(ReplaceGuard, OneBlankTickDoesNotPermitMovingTheOnlyPlayer) {
  first_status_.surfaces[0].on_air.reset();
  EXPECT_THAT(get_error_message(check_node(player_)), HasSubstr("on air without a standby"));
}

TEST_F(ReplaceGuard, OneStatusWithoutPresentationDoesNotPermitMovingTheSink) {
  first_status_.presenting = false;
  EXPECT_THAT(get_error_message(check_node(config_.rig.get_first_sink())),
              HasSubstr("is presenting"));
}

TEST_F(ReplaceGuard, PermitsMovingAPlayerOfADarkSurface) {
  status_.surfaces[0].on_air.reset();
  first_status_ = status_;
  EXPECT_TRUE(check_node(player_));
}

TEST(PutOnAir, RepeatsATakeoverThatHadNoEffect) {
  ClusterConfig config{.rig = make_control_rig(),
                       .nodes = std::vector<NodeConfig>(4, {.host = "127.0.0.1"}),
                       .operator_token = "operator"};
  const SurfaceStatus surface = make_healthy_status(config.rig).surfaces[0];
  std::size_t command_count = 0;
  std::optional<TestServer> sink;
  const std::function<void()> answer_input = [&] {
    const auto input = sink->take_input();
    command_count += input.sink_commands.size();
    for (const auto& command : input.sink_commands)
      sink->deliver_replies({{command.id, {ReplyStatus::kAcknowledged}}});
    ClusterStatus status = make_healthy_status(config.rig);
    if (command_count > 1) std::swap(status.surfaces[0].on_air, status.surfaces[0].standby);
    if (input.status_requested) sink->deliver_status(status);
  };
  sink.emplace(config.rig, config.rig.get_first_sink(),
               HttpServerOptions{.host = "127.0.0.1", .operator_token = "operator"},
               ControlHubOptions{.on_input = answer_input});
  config.nodes.back().http_port = sink->get_port();
  sink->start_thread();
  EXPECT_TRUE(put_on_air(ClusterClient(config), config.rig, surface, surface.standby.value()));
}

}  // namespace
}  // namespace cuelock
