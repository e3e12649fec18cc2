#pragma once

#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {

/// P3's limit of 2 blank ticks, also during network faults. It counts the blank ticks since a
/// player's last good record, until that player or the sink is really disrupted. With sink pairs,
/// the limit holds for each member that is not in doubt.
class TakeoverChecker final : public Observer {
 public:
  TakeoverChecker(Cluster& cluster, const TimingChecker& timing_checker)
      : cluster_(cluster), timing_checker_(timing_checker) {
    cluster.add_observer(*this);
  }

  void observe_displayed_tick(const DisplayedTick& displayed) override;
  void observe_tick(const ClosedTick& tick) override;

 private:
  struct Standby {
    GlobalTime good_record_time;
    std::int64_t blank_count = 0;
  };

  void check_output(NodeId sink, const ClosedTick& tick, const SurfaceSet& presented,
                    GlobalTime time);

  Cluster& cluster_;
  const TimingChecker& timing_checker_;
  /// By sink, then player.
  std::map<NodeId, std::map<NodeId, Standby>> standbys_;
};

}  // namespace cuelock::sim
