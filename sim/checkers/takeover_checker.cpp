#include "sim/checkers/takeover_checker.h"

#include "verify/report.h"

namespace cuelock::sim {

void TakeoverChecker::observe_tick(const ClosedTick& tick) {
  const Rig& rig = cluster_.get_rig();
  SurfaceSet presented;
  for (const auto& [player, incarnation, record, verdict] : tick.records) {
    if (verdict == Verdict::kPresented) presented.insert(rig.get_surface(player));
    const Host& host = cluster_.get_host(player);
    if (verdict <= Verdict::kStandby && host.is_running() &&
        host.get_incarnation() == incarnation) {
      standbys_[player] = {cluster_.get_time() - tick.lateness};
    }
  }
  for (auto& [player, standby] : standbys_) {
    Host& host = cluster_.get_host(player);
    // A spare loses every message of a sink that does not know it yet.
    if (!cluster_.get_host(rig.get_first_sink()).has_route_to(host)) standby = {};
    if (presented.contains(rig.get_surface(player))) continue;
    const auto disruption_end =
        std::max({host.get_process_fault_end(), host.get_media().get_fault_end(),
                  timing_checker_.get_unserved_time(player),
                  cluster_.get_host(rig.get_first_sink()).get_process_fault_end(),
                  cluster_.get_network().get_disruption_end(player, rig.get_first_sink())});
    if (disruption_end < standby.good_record_time &&
        ++standby.blank_count > kMaxTakeoverBlankTicks) {
      throw Violation("P3: tick {} is blank tick {} since the last good record of {}",
                      tick.tick.value, standby.blank_count, rig.get_node_name(player));
    }
  }
}

}  // namespace cuelock::sim
