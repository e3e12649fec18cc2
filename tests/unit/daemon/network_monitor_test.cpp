#include "daemon/network_monitor.h"

#include <gmock/gmock.h>

#include <deque>

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Voters exchange datagrams with each other and with the sink, and players only with the sink.
class NetworkMonitorTest : public testing::Test {
 protected:
  using LinkPredicate = std::function<bool(NodeId sender, NodeId receiver)>;

  NetworkMonitorTest() {
    for (const NodeId node : rig_.list_nodes()) {
      auto& monitor = monitors_.emplace_back(contexts_.emplace_back(NodeContext{rig_, node}));
      for (const NodeId peer : rig_.list_nodes()) monitor.set_network_count(peer, 2);
    }
  }

  void run_links(const LinkPredicate& is_second_copy_lost, Duration duration = 2s) {
    for (const LocalTime end = now_ + duration; now_ < end; now_ += 250ms) {
      for (const NodeId sender : rig_.list_nodes()) {
        for (const NodeId receiver : rig_.list_nodes()) {
          const bool has_player = rig_.is_player(sender) || rig_.is_player(receiver);
          if (sender == receiver || (has_player && sender != sink_ && receiver != sink_)) continue;
          monitors_[receiver.value].count_arrival(sender, 0);
          if (!is_second_copy_lost(sender, receiver))
            monitors_[receiver.value].count_arrival(sender, 1);
        }
      }
      poll_monitors();
    }
  }

  void poll_monitors() {
    for (NodeContext& context : contexts_) context.now = now_;
    for (NodeContext& context : contexts_) {
      monitors_[context.id.value].poll();
      for (const auto& outgoing : std::exchange(context.outbox, {})) {
        ++report_count_;
        monitors_[outgoing.destination.value].receive_report(
            context.id, std::get<NetworkReport>(*outgoing.message));
      }
    }
  }

  /// Requires that every voter and the sink agree.
  [[nodiscard]] std::vector<NodeId> list_down_nodes() const {
    const auto nodes = monitors_[sink_.value].get_status().at(1).down_nodes;
    for (const NodeId node : rig_.list_voters_and_sinks()) {
      const auto networks = monitors_[node.value].get_status();
      EXPECT_THAT(networks.at(0).down_nodes, IsEmpty());
      EXPECT_EQ(networks.at(1).down_nodes, nodes);
    }
    return nodes;
  }

  const Rig rig_{.voter_count = 3, .surfaces = {{"left"}, {"right"}}};
  const NodeId sink_ = rig_.get_first_sink();
  std::deque<NodeContext> contexts_;
  std::deque<NetworkMonitor> monitors_;
  LocalTime now_;
  std::int64_t report_count_ = 0;
};

TEST_F(NetworkMonitorTest, NamesOnlyTheHostThatHasLostEitherDirection) {
  for (const NodeId host : rig_.list_nodes()) {
    for (const auto& [loses_output, loses_input] :
         {std::pair(true, true), std::pair(true, false), std::pair(false, true)}) {
      run_links([&](NodeId sender, NodeId receiver) {
        return (loses_output && sender == host) || (loses_input && receiver == host);
      });
      EXPECT_THAT(list_down_nodes(), ElementsAre(host));
      run_links([](NodeId, NodeId) { return false; });
      EXPECT_THAT(list_down_nodes(), IsEmpty());
    }
  }
}

TEST_F(NetworkMonitorTest, NamesEveryPlayerBehindAFailedSwitchButNotTheSink) {
  run_links([&](NodeId sender, NodeId receiver) {
    return rig_.is_player(sender) || rig_.is_player(receiver);
  });
  EXPECT_EQ(list_down_nodes(), rig_.list_nodes(Role::kPlayer));
}

TEST_F(NetworkMonitorTest, NamesEveryHostOfAFailedNetwork) {
  run_links([](NodeId, NodeId) { return true; });
  EXPECT_EQ(list_down_nodes(), rig_.list_nodes());
}

TEST_F(NetworkMonitorTest, IgnoresAHostWithOneAddressAndAShortLoss) {
  const NodeId player = rig_.get_player(SurfaceId(), 0);
  for (auto& monitor : monitors_) monitor.set_network_count(player, 1);
  const auto has_player = [&](NodeId sender, NodeId receiver) {
    return sender == player || receiver == player;
  };
  run_links(has_player);
  run_links([](NodeId, NodeId) { return true; }, 500ms);
  run_links(has_player);
  EXPECT_EQ(report_count_, 0);
}

}  // namespace
}  // namespace cuelock
