#include "voter/admission_control.h"

namespace cuelock {
namespace {

/// The rig takes 25,000 requests per second after a burst of 4,096.
constexpr Duration kPoolInterval = 40us;
constexpr Duration kPoolBurst = 4096 * kPoolInterval;
constexpr Duration kCongestedLatency = 8ms;
/// Catching up on an old log must not close the pool for longer than this.
constexpr Duration kMaxPoolDebt = 100ms;
/// Beyond that, each console still has 500 per second after a burst of 250.
constexpr Duration kConsoleInterval = 2ms;
constexpr Duration kConsoleBurst = 250 * kConsoleInterval;
constexpr std::size_t kMaxConsoleCount = 64;

}  // namespace

bool AdmissionControl::has_capacity(std::size_t unlogged_count) const {
  return std::max(pool_time_ - context_.now, Duration()) +
             (static_cast<std::int64_t>(unlogged_count) * kPoolInterval) <
         (congested_ ? kPoolBurst / 2 : kPoolBurst);
}

bool AdmissionControl::admit_request(std::uint64_t console, std::size_t unlogged_count) {
  if (has_capacity(unlogged_count)) return true;
  const auto now = context_.now;

  if (!console_times_.contains(console)) {
    std::erase_if(console_times_, [&](const auto& entry) { return entry.second <= now; });
    if (console_times_.size() == kMaxConsoleCount) return false;
  }
  auto& time = console_times_.try_emplace(console, now).first->second;
  if (time >= now + kConsoleBurst) return false;
  time = std::max(time, now) + kConsoleInterval;
  return true;
}

void AdmissionControl::observe_log(std::size_t request_count, std::size_t undecided_count) {
  if (request_count - undecided_count >= sampled_count_ || request_count < sampled_count_) {
    sampled_count_ = request_count;
    sample_time_ = context_.now;
  }
  // A rig that is too slow for the nominal rate shows it by its latency. The pool then stops
  // filling.
  congested_ =
      context_.now - sample_time_ > kCongestedLatency && pool_time_ - context_.now > kPoolBurst / 2;
  const auto elapsed = context_.now - std::exchange(observation_time_, context_.now);
  if (congested_) pool_time_ += elapsed;

  const auto added_count =
      static_cast<std::int64_t>(request_count - std::exchange(request_count_, request_count));
  if (added_count <= 0) return;
  pool_time_ = std::min(std::max(pool_time_, context_.now) + (added_count * kPoolInterval),
                        context_.now + kPoolBurst + kMaxPoolDebt);
}

}  // namespace cuelock
