#include "sim/checkers/takeover_checker.h"

#include "verify/report.h"

namespace cuelock::sim {

void TakeoverChecker::observe_displayed_tick(const DisplayedTick& displayed) {
  const auto presented = find_presented_surfaces(cluster_.get_rig(), displayed.tick);
  for (const auto& output : displayed.outputs) {
    const auto& tick = output.tick;
    if (output.is_current && !tick.is_in_doubt)
      check_output(output.sink, tick, presented, GlobalTime(tick.presented_at.time_since_epoch()));
  }
}

void TakeoverChecker::observe_tick(const ClosedTick& tick) {
  const Rig& rig = cluster_.get_rig();
  if (rig.has_sink_pairs()) return;
  check_output(rig.get_first_sink(), tick, find_presented_surfaces(rig, tick), cluster_.get_time());
}

void TakeoverChecker::check_output(NodeId sink, const ClosedTick& tick, const SurfaceSet& presented,
                                   GlobalTime time) {
  const Rig& rig = cluster_.get_rig();
  auto& standbys = standbys_[sink];
  for (const auto& [player, incarnation, record, verdict] : tick.records) {
    const Host& host = cluster_.get_host(player);
    if (verdict <= Verdict::kStandby && host.is_running() &&
        host.get_incarnation() == incarnation) {
      standbys[player] = {time - tick.lateness};
    }
  }
  const Host& sink_host = cluster_.get_host(sink);
  if (!sink_host.is_running()) return;
  for (auto& [player, standby] : standbys) {
    Host& host = cluster_.get_host(player);
    // A spare loses every message of a sink that does not know it yet.
    if (!sink_host.has_route_to(host)) standby = {};
    if (presented.contains(rig.get_surface(player))) continue;
    const auto disruption_end =
        std::max({host.get_process_fault_end(), host.get_media().get_fault_end(),
                  timing_checker_.get_unserved_time(player), sink_host.get_process_fault_end(),
                  cluster_.get_network().get_disruption_end(player, sink)});
    if (disruption_end < standby.good_record_time &&
        ++standby.blank_count > kMaxTakeoverBlankTicks) {
      throw Violation("P3: tick {} is blank tick {} since the last good record of {}",
                      tick.tick.value, standby.blank_count, rig.get_node_name(player));
    }
  }
}

}  // namespace cuelock::sim
