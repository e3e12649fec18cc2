#include "client/node_locator.h"

#include "config/endpoints.h"
#include "maintenance/maintenance_client.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// A cue may be waiting to try the next voter.
constexpr Duration kRefreshTimeout = 50ms;
constexpr Duration kMinRefreshInterval = 1s;

}  // namespace

const NodeConfig& NodeLocator::locate_node(NodeId node) {
  const std::scoped_lock lock(mutex_);
  return get_endpoint(config_, get_assigned_endpoint(config_, hosts_, node));
}

void NodeLocator::refresh_location(NodeId node) {
  const std::scoped_lock lock(mutex_);
  const LocalTime now = read_monotonic_clock();
  if (config_.spares.empty() || now < next_refresh_time_) return;
  next_refresh_time_ = now + kMinRefreshInterval;
  const bool is_on_spare = get_assigned_endpoint(config_, hosts_, node) != node;
  // After a restore from backups, an operator's cache can be ahead of the cluster.
  if (config_.profile == DirectoryProfile::kOperator && is_on_spare) {
    hosts_ = fetch_current_hosts(config_, hosts_, kRefreshTimeout);
    return;
  }
  std::vector<NodeId> endpoints;
  for (const NodeConfig& spare : config_.spares) endpoints.push_back(spare.id);
  if (is_on_spare) endpoints.push_back(node);
  hosts_.merge_assignments(
      fetch_host_table(config_, endpoints, kRefreshTimeout).list_assignments());
}

}  // namespace cuelock
