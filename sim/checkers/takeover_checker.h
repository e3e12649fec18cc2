#pragma once

#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {

/// P3's limit of 2 blank ticks, also during network faults. It counts the blank ticks since a
/// player's last good record, until that player or the sink is really disrupted.
class TakeoverChecker final : public Observer {
 public:
  TakeoverChecker(Cluster& cluster, const TimingChecker& timing_checker)
      : cluster_(cluster), timing_checker_(timing_checker) {
    cluster.add_observer(*this);
  }

  void observe_tick(const ClosedTick& tick) override;

 private:
  struct Standby {
    GlobalTime good_record_time;
    std::int64_t blank_count = 0;
  };

  Cluster& cluster_;
  const TimingChecker& timing_checker_;
  std::map<NodeId, Standby> standbys_;
};

}  // namespace cuelock::sim
