#include "verify/checks/blackout_tracker.h"

#include <algorithm>

namespace cuelock::verify {
namespace {

/// The sink's threshold for a dark surface. Shorter intervals are only defective ticks.
constexpr Duration kMinBlackoutDuration = 100ms;
/// No show continues after the rig was off for this long.
constexpr Duration kMinOvernightDuration = 4h;

}  // namespace

void BlackoutTracker::add_outage(ShowFrame first_tick, Duration duration) {
  if (Interval* interval = open_interval(first_tick)) {
    interval->blackout.sink_down_duration += std::max(duration, period_);
    interval->has_restart = true;
  }
}

void BlackoutTracker::add_tick(const StageState& state) {
  if (!state.is_blank && !state.is_muted_by_restart) {
    close_interval(kMinBlackoutDuration);
    performance_ = report_.find_performance(state.tick);
  } else if (Interval* interval = open_interval(state.tick)) {
    Blackout& blackout = interval->blackout;
    (state.is_muted_by_restart ? blackout.muted_duration : blackout.blank_duration) += period_;
    if (state.is_stalled && !state.is_muted_by_restart) interval->stalled_duration += period_;
  }
}

void BlackoutTracker::finish_recording() {
  close_interval(kMaxShutdownDuration);
  for (const Interval& interval : closed_intervals_) {
    if (!is_planned(interval)) report_.blackouts.push_back(interval.blackout);
  }
}

BlackoutTracker::Interval* BlackoutTracker::open_interval(ShowFrame tick) {
  if (performance_ == nullptr || !performance_->contains(tick)) return nullptr;
  if (!interval_) interval_ = {{tick}, performance_};
  return &*interval_;
}

void BlackoutTracker::close_interval(Duration min_duration) {
  if (interval_ &&
      (interval_->has_restart ||
       interval_->blackout.get_duration() - interval_->stalled_duration >= min_duration)) {
    closed_intervals_.push_back(*interval_);
  }
  interval_.reset();
}

/// A performance that no command ends also spans the shutdown of the rig until the next one.
bool BlackoutTracker::is_planned(const Interval& interval) const {
  const auto& end_index = interval.performance->end_index;
  const bool was_ended = end_index && std::ranges::count(report_.performances, *end_index,
                                                         &RecordedPerformance::start_index) == 0;
  if (was_ended || !interval.has_restart) return false;
  const Blackout& blackout = interval.blackout;
  if (blackout.muted_duration > 0ns && blackout.sink_down_duration >= kMinOvernightDuration)
    return true;
  const auto& requests = interpreter_.get_requests();
  return end_index &&
         std::none_of(requests.lower_bound(interval.performance->start_index),
                      requests.lower_bound(*end_index), [&](const auto& entry) {
                        return entry.second.is_timed() &&
                               entry.second.stamped.received_frame >= blackout.first_tick;
                      });
}

}  // namespace cuelock::verify
