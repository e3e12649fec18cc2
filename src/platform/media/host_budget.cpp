#include "media/host_budget.h"

namespace cuelock {
namespace {

static_assert(Schedule::is_always_lock_free);

Duration read_wall_clock() {
  return std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace

void HostBudget::report_latency(Duration latency) const {
  if (latency > kSlowLatency) get_schedules().pause_end = read_wall_clock() + kPauseDuration;
}

Duration RateLimiter::get_remaining_pause(Duration now) const {
  const Duration remaining = pause_end_->load() - now;
  // `now` may precede the report slightly. Much more than one pause means that the clock stepped.
  return remaining > 0s && remaining < 2 * HostBudget::kPauseDuration ? remaining : 0s;
}

Duration RateLimiter::reserve_bytes(std::size_t byte_count, Duration now) const {
  if (bytes_per_second_ == 0) return 0s;
  const Duration cost = Duration(1s) * static_cast<std::int64_t>(byte_count) / bytes_per_second_;
  const Duration earliest = now + get_remaining_pause(now);
  Duration next = *schedule_;
  while (true) {
    const Duration start = next > now + kMaxDelay ? earliest : std::max(next, earliest);
    if (schedule_->compare_exchange_weak(next, start + cost)) return start - now;
  }
}

bool RateLimiter::acquire_bytes(std::size_t byte_count, const StopSignal& stop) const {
  // After a pause each waiter reserves again, so that they do not all resume at one instant.
  for (std::size_t pause_count = 0; pause_count < kMaxPauseCount; ++pause_count) {
    if (stop.wait_for(reserve_bytes(byte_count, read_wall_clock()))) return false;
    if (bytes_per_second_ == 0 || get_remaining_pause(read_wall_clock()) == 0s) break;
  }
  return true;
}

}  // namespace cuelock
