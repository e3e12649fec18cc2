#include "benchmark/results/clock_offset.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A time service may slew each of the two clocks by 500 ppm.
constexpr std::int64_t kMaxDriftDivisor = 1000;

}  // namespace

OffsetSample make_offset_sample(LocalTime sent_at, LocalTime remote_time, LocalTime replied_at) {
  const Duration error = (replied_at - sent_at) / 2;
  return {.time = sent_at + error, .offset = remote_time - (sent_at + error), .error = error};
}

Duration ClockOffset::get_offset(LocalTime local_time) const {
  const auto next = std::ranges::upper_bound(samples_, local_time, {}, &OffsetSample::time);
  if (next == samples_.begin()) return next->offset;
  const OffsetSample& previous = *std::prev(next);
  if (next == samples_.end()) return previous.offset;
  const double fraction =
      std::chrono::duration<double>(local_time - previous.time) / (next->time - previous.time);
  return previous.offset +
         std::chrono::round<Duration>((next->offset - previous.offset) * fraction);
}

LocalTime ClockOffset::to_local_time(LocalTime remote_time) const {
  // The offset hardly changes within the error of this first estimate.
  return remote_time - get_offset(remote_time - samples_.front().offset);
}

Duration ClockOffset::get_error_bound() const {
  Duration bound = samples_.front().error;
  for (std::size_t index = 1; index < samples_.size(); ++index) {
    const OffsetSample& previous = samples_[index - 1];
    const OffsetSample& sample = samples_[index];
    const Duration change = std::chrono::abs(sample.offset - previous.offset);
    const Duration max_change =
        previous.error + sample.error + ((sample.time - previous.time) / kMaxDriftDivisor);
    bound = std::max(bound, std::max(previous.error, sample.error) +
                                (change > max_change ? change : Duration()));
  }
  return bound;
}

}  // namespace cuelock
