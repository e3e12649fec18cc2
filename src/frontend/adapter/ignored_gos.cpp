#include "adapter/ignored_gos.h"

#include <utility>

namespace cuelock {
namespace {

constexpr std::size_t kMaxIgnoredGoCount = 64;

}  // namespace

void IgnoredGos::add_go(Arrival arrival, Retry retry) {
  if (gos_.size() == kMaxIgnoredGoCount) gos_.pop_front();
  gos_.push_back({arrival, std::move(retry), command_count_});
}

void IgnoredGos::observe_show(LocalTime load_time) {
  const auto command_count = command_count_;
  for (auto& go : std::exchange(gos_, {})) {
    if (go.arrival.latest < load_time) continue;
    auto arrival = go.arrival;
    // An expired GO does not run, and raises the alarm.
    if (go.command_count != command_count) arrival.uncertainty += 2 * kMaxInputStall;
    if (!go.retry(arrival)) gos_.push_back(std::move(go));
  }
}

}  // namespace cuelock
