#pragma once

#include <set>

#include "sim/environment/observer.h"

namespace cuelock::sim {

/// Applies DisplayMerger while the show runs. A tick is final about one frame after its start, when
/// no further output can be on time.
class Displays {
 public:
  using Handler = std::function<void(const DisplayedTick&)>;

  Displays(Scheduler& scheduler, const Rig& rig, Handler handler)
      : scheduler_(scheduler), rig_(rig), handler_(std::move(handler)), merger_(rig) {}

  void begin_sink_run(NodeId sink) { starting_sinks_.insert(sink); }
  void add_assertion(NodeId sink, const EpochAssertion& assertion);
  void add_tick(NodeId sink, const ClosedTick& tick);
  /// False for the output of an excluded sink, whose clock may be in an earlier era.
  [[nodiscard]] bool has_current_epoch(NodeId sink, const ClosedTick& tick) const {
    return tick.sink_epoch >= epochs_[rig_.get_pair(sink)];
  }

 private:
  Scheduler& scheduler_;
  const Rig& rig_;
  Handler handler_;
  DisplayMerger merger_;
  std::set<NodeId> starting_sinks_;
  /// By pair, the highest asserted one.
  std::vector<SinkEpoch> epochs_{rig_.get_pair_count()};
};

}  // namespace cuelock::sim
