#include "daemon/link_monitor.h"

#include <algorithm>
#include <set>

namespace cuelock {
namespace {

constexpr Duration kLinkReportInterval = 100ms;
constexpr Duration kLinkReportLifetime = 500ms;
/// When a node starts or ends, the reports about it disagree for up to kLinkReportLifetime.
constexpr int kMinMissCount = 8;

}  // namespace

void LinkMonitor::receive_report(NodeId sender, const LinkReport& report) {
  const auto is_node = [&](NodeId node) { return context_.rig.has_node(node); };
  if (std::ranges::all_of(report.heard_nodes, is_node)) reports_[sender] = {report, context_.now};
}

void LinkMonitor::poll() {
  if (context_.now < next_report_time_) return;
  next_report_time_ = context_.now + kLinkReportInterval;
  auto peers = context_.rig.list_voters_and_sinks();
  if (std::erase(peers, context_.id) == 0) return;
  std::erase_if(reports_, [&](const auto& entry) {
    return context_.now - entry.second.time > kLinkReportLifetime;
  });
  LinkReport& own_report = (reports_[context_.id] = {{}, context_.now}).report;
  for (const auto& [sender, received] : reports_) own_report.heard_nodes.push_back(sender);
  context_.multicast_message(peers, own_report, Delivery::kDeferred);

  std::set<NodeId> running_nodes;
  for (const auto& [sender, received] : reports_)
    running_nodes.insert(received.report.heard_nodes.begin(), received.report.heard_nodes.end());
  auto previous_counts = std::exchange(miss_counts_, {});
  for (const auto& [receiver, received] : reports_) {
    for (const NodeId sender : running_nodes) {
      if (std::ranges::count(received.report.heard_nodes, sender) > 0) continue;
      const DirectedLink link{sender, receiver};
      miss_counts_[link] = std::min(previous_counts[link] + 1, kMinMissCount);
    }
  }
}

bool LinkMonitor::has_failed(NodeId first, NodeId second) const {
  return std::ranges::any_of(std::array{DirectedLink{first, second}, DirectedLink{second, first}},
                             [&](const DirectedLink& link) {
                               const auto entry = miss_counts_.find(link);
                               return entry != miss_counts_.end() && entry->second == kMinMissCount;
                             });
}

bool LinkMonitor::can_elect_leader(const std::vector<NodeId>& voters) const {
  return std::ranges::any_of(voters, [&](NodeId candidate) {
    auto supporters = voters;
    std::erase_if(supporters, [&](NodeId voter) { return has_failed(candidate, voter); });
    const auto is_reachable = [&](NodeId sink) {
      return std::ranges::any_of(supporters,
                                 [&](NodeId voter) { return !has_failed(voter, sink); });
    };
    return supporters.size() > context_.rig.voter_count / 2 &&
           std::ranges::all_of(context_.rig.list_sinks(), is_reachable);
  });
}

void LinkMonitor::describe_links(ClusterStatus& status) const {
  const Rig& rig = context_.rig;
  // An unhealthy voter has an alarm of its own.
  const auto is_unhealthy = [&](NodeId node) {
    return rig.get_role(node) == Role::kVoter && !status.healthy_voters[node.value];
  };
  for (const auto& [link, miss_count] : miss_counts_) {
    if (miss_count == kMinMissCount && !is_unhealthy(link.sender) && !is_unhealthy(link.receiver))
      status.failed_links.push_back(link);
  }
  if (status.failed_links.empty()) return;
  for (const NodeId failed_voter : rig.list_nodes(Role::kVoter)) {
    auto voters = rig.list_nodes(Role::kVoter);
    std::erase_if(voters,
                  [&](NodeId voter) { return voter == failed_voter || is_unhealthy(voter); });
    status.redundant = status.redundant && can_elect_leader(voters);
  }
}

}  // namespace cuelock
