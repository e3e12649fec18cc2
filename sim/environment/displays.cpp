#include "sim/environment/displays.h"

namespace cuelock::sim {
namespace {

/// Covers the difference between the sinks' clocks.
constexpr Duration kDisplayMargin = 3ms;

}  // namespace

void Displays::add_assertion(NodeId sink, const EpochAssertion& assertion) {
  auto& epoch = epochs_[rig_.get_pair(sink)];
  epoch = std::max(epoch, assertion.epoch);
  merger_.add_assertion(sink, assertion);
}

void Displays::add_tick(NodeId sink, const ClosedTick& tick) {
  merger_.add_tick(
      {.sink = sink, .tick = tick, .is_first_of_run = starting_sinks_.erase(sink) > 0});
  if (!has_current_epoch(sink, tick)) return;
  const auto delay = std::max(rig_.frame_rate.get_period() - tick.lateness, Duration());
  scheduler_.schedule_task(delay + kDisplayMargin, [this, end = tick.tick + 1] {
    while (const auto displayed = merger_.take_tick(end)) handler_(*displayed);
  });
}

}  // namespace cuelock::sim
