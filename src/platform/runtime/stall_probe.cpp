#include "runtime/stall_probe.h"

#include "runtime/scheduling.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// Each wake-up takes CPU time from the nodes; see journal/load-generation.md.
constexpr Duration kSleepDuration = 3ms;
/// With kSleepDuration, this detects every stall of at least 5 ms.
constexpr Duration kMinStallDuration = 2ms;
/// Later stalls are not recorded and therefore excuse no tick.
constexpr std::size_t kMaxStallCount = 1'000'000;

}  // namespace

StallProbe::StallProbe() {
  for (const int core : list_allowed_cores()) {
    threads_.emplace_back(
        [this, core](const std::stop_token& stop_token) { probe_core(core, stop_token); });
  }
}

std::vector<HostStall> StallProbe::list_stalls() const {
  const std::scoped_lock lock(mutex_);
  return stalls_;
}

void StallProbe::probe_core(int core, const std::stop_token& stop_token) {
  set_thread_cores({&core, 1});
  if (!set_thread_priority(Priority::kStallProbe)) real_time_priority_ = false;
  auto woke_at = read_slewed_clock();
  while (!stop_token.stop_requested()) {
    const auto deadline = woke_at + kSleepDuration;
    std::this_thread::sleep_for(kSleepDuration);
    woke_at = read_slewed_clock();
    if (woke_at - deadline < kMinStallDuration) continue;
    const std::scoped_lock lock(mutex_);
    if (stalls_.size() < kMaxStallCount) stalls_.push_back({.start = deadline, .end = woke_at});
    woke_at = read_slewed_clock();  // Waiting for mutex_ is not a host stall.
  }
}

}  // namespace cuelock
