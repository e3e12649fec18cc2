#include "daemon/link_monitor.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LinkMonitorTest : public testing::Test {
 protected:
  void start_nodes(std::size_t voter_count) {
    rig_.voter_count = voter_count;
    for (const NodeId node : rig_.list_voters_and_sinks())
      monitors_.emplace_back(contexts_.emplace_back(NodeContext{rig_, node}));
  }

  /// The nodes poll in turn, 10 ms apart, so that their reports have different phases.
  void advance_time(Duration duration, const std::function<void()>& check_step = [] {}) {
    for (const LocalTime end = now_ + duration; now_ < end; now_ += 10ms) {
      for (NodeContext& context : contexts_) context.now = now_;
      NodeContext& context = contexts_[step_count_++ % contexts_.size()];
      if (stopped_nodes_.contains(context.id)) continue;
      monitors_[context.id.value].poll();
      for (const auto& outgoing : std::exchange(context.outbox, {})) {
        if (cut_links_.contains({context.id, outgoing.destination}) ||
            stopped_nodes_.contains(outgoing.destination))
          continue;
        monitors_[outgoing.destination.value].receive_report(
            context.id, std::get<LinkReport>(*outgoing.message));
      }
      check_step();
    }
  }

  [[nodiscard]] ClusterStatus get_status(NodeId node = NodeId(0)) const {
    ClusterStatus status{.redundant = true, .healthy_voters = VoterSet().set()};
    monitors_[node.value].describe_links(status);
    return status;
  }

  Rig rig_{.surfaces = {{"wall"}}};
  std::deque<NodeContext> contexts_;
  std::deque<LinkMonitor> monitors_;
  std::set<DirectedLink> cut_links_;
  std::set<NodeId> stopped_nodes_;
  LocalTime now_;
  std::size_t step_count_ = 0;
};

TEST_F(LinkMonitorTest, FollowersThatCannotElectALeaderAreNotRedundant) {
  start_nodes(3);
  cut_links_ = {{NodeId(1), NodeId(2)}, {NodeId(2), NodeId(1)}};
  advance_time(2s);
  for (const NodeId node : rig_.list_voters_and_sinks()) EXPECT_FALSE(get_status(node).redundant);
  cut_links_.clear();
  advance_time(500ms);
  for (const NodeId node : rig_.list_voters_and_sinks()) EXPECT_TRUE(get_status(node).redundant);
}

TEST_F(LinkMonitorTest, FollowersThatCannotReachTheSinkAreNotRedundant) {
  start_nodes(3);
  cut_links_ = {{NodeId(1), rig_.get_first_sink()}};
  advance_time(2s);
  EXPECT_TRUE(get_status().redundant);
  cut_links_.insert({NodeId(2), rig_.get_first_sink()});
  advance_time(2s);
  EXPECT_FALSE(get_status().redundant);
}

TEST_F(LinkMonitorTest, OneLinkOfFiveVotersIsReportedButNotNeeded) {
  start_nodes(5);
  cut_links_ = {{NodeId(1), NodeId(2)}};
  advance_time(2s);
  EXPECT_THAT(get_status().failed_links, ElementsAre(*cut_links_.begin()));
  EXPECT_TRUE(get_status().redundant);
}

TEST_F(LinkMonitorTest, NodeThatEndsOrReturnsIsNoFailedLink) {
  start_nodes(5);
  const auto expect_no_failure = [&] {
    for (const NodeId node : rig_.list_voters_and_sinks())
      EXPECT_THAT(get_status(node).failed_links, IsEmpty());
  };
  for (const NodeId node : rig_.list_voters_and_sinks()) {
    advance_time(2s, expect_no_failure);
    stopped_nodes_ = {node};
    advance_time(2s, expect_no_failure);
    stopped_nodes_.clear();
  }
}

}  // namespace
}  // namespace cuelock
