#include "benchmark/harness/health_history.h"

#include <algorithm>

namespace cuelock {

std::size_t count_standbys(const ClusterStatus& status) {
  return std::ranges::count_if(
      status.surfaces, [](const auto& surface) { return surface.on_air && surface.standby; });
}

Result<ClusterStatus> HealthHistory::check_poll(std::vector<ClusterStatus> statuses,
                                                LocalTime now) {
  const auto nodes = rig_.list_voters_and_sinks();
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto& status = statuses.at(index);
    if (status.ready && status.healthy_voters.count() == rig_.voter_count &&
        count_standbys(status) == rig_.surfaces.size() && status.has_redundant_sinks(rig_))
      healthy_times_[nodes[index]] = now;
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto node = nodes[index];
    const auto& status = statuses[index];
    const auto healthy_time = healthy_times_.find(node);
    if (!status.ready || !status.leader || healthy_time == healthy_times_.end() ||
        now - healthy_time->second > (node == nodes.back() ? Duration() : max_age_)) {
      return make_error("{} reports ready={}, {} healthy voters{} and {} standbys",
                        rig_.get_node_name(node), status.ready, status.healthy_voters.count(),
                        status.has_redundant_sinks(rig_) ? "" : ", a sink that does not present",
                        count_standbys(status));
    }
    // A leader that has just resumed can still report its old term.
    if (!rig_.is_sink(node) && status.term != statuses.front().term)
      return make_error("the voters report different terms");
  }
  statuses.back().leader = statuses.front().leader;
  statuses.back().term = statuses.front().term;
  return std::move(statuses.back());
}

}  // namespace cuelock
