#include "deploy/fleet_operations.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <future>

#include "config/endpoints.h"
#include "deploy/node_operations.h"
#include "maintenance/maintenance_client.h"
#include "system/descriptor_limit.h"

namespace cuelock {
namespace {

/// A sink first writes and syncs its logs.
constexpr Duration kShutdownTimeout = 10s;
/// Of "[2027-01-31 20:00:00.000]".
constexpr std::size_t kTimestampBytes = 25;

/// One thread per endpoint, so that the timeouts of dead hosts do not add up.
auto call_endpoints(const ClusterConfig& config, std::span<const NodeId> endpoints,
                    const auto& call) {
  raise_descriptor_limit();
  std::vector<std::future<std::invoke_result_t<decltype(call), MaintenanceClient>>> results;
  for (const NodeId endpoint : endpoints)
    results.push_back(std::async(std::launch::async, call, MaintenanceClient(config, endpoint)));
  return results;
}

Result<> shut_down_endpoint(const MaintenanceClient& client) {
  if (const auto state = client.shut_down_process(); !state) return tl::unexpected(state.error());
  // The process closes this port after its node has stopped.
  if (poll_until([&] { return !client.get_state(); }, kShutdownTimeout)) return {};
  return make_error("{} is still running after {} s", client.get_name(), kShutdownTimeout / 1s);
}

}  // namespace

ShutdownResult shut_down_rig(const ClusterConfig& config) {
  std::vector<NodeId> sinks;
  std::vector<NodeId> others;
  for (const NodeId endpoint : list_endpoint_ids(config)) {
    // The hosts of a removed surface are usually switched off.
    if (config.rig.is_absent(endpoint) && !MaintenanceClient(config, endpoint, 100ms).get_state())
      continue;
    const auto node = find_assigned_node(config, config.hosts, endpoint);
    (node && config.rig.is_sink(*node) ? sinks : others).push_back(endpoint);
  }
  ShutdownResult shutdown;
  for (const auto& endpoints : {sinks, others}) {
    for (auto& future : call_endpoints(config, endpoints, &shut_down_endpoint)) {
      if (const auto result = future.get()) {
        ++shutdown.stopped_count;
      } else {
        shutdown.errors.push_back(result.error());
      }
    }
  }
  return shutdown;
}

MergedLogs fetch_recent_logs(const ClusterConfig& config, std::span<const NodeId> endpoints,
                             std::size_t line_count) {
  MergedLogs logs;
  for (auto& future : call_endpoints(config, endpoints, &MaintenanceClient::read_recent_log)) {
    const auto text = future.get();
    if (!text) {
      logs.errors.push_back(text.error());
      continue;
    }
    std::vector<std::string> lines;
    boost::split(lines, *text, boost::is_any_of("\n"));
    std::erase(lines, "");
    std::move(lines.end() - std::min<std::ptrdiff_t>(std::ssize(lines), std::ptrdiff_t(line_count)),
              lines.end(), std::back_inserter(logs.lines));
  }
  std::ranges::stable_sort(logs.lines, {},
                           [](std::string_view line) { return line.substr(0, kTimestampBytes); });
  return logs;
}

}  // namespace cuelock
