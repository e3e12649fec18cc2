#pragma once

#include <vector>

#include "base/time.h"

namespace cuelock {

/// At `time` on this machine, another clock was ahead by `offset`, plus or minus `error`.
struct OffsetSample {
  LocalTime time;
  Duration offset{};
  Duration error{};
};

/// The other clock read `remote_time` between `sent_at` and `replied_at`.
[[nodiscard]] OffsetSample make_offset_sample(LocalTime sent_at, LocalTime remote_time,
                                              LocalTime replied_at);

/// The offset of another clock from this machine's, interpolated between samples.
class ClockOffset {
 public:
  /// `samples` is not empty, and in ascending order of time.
  explicit ClockOffset(std::vector<OffsetSample> samples) : samples_(std::move(samples)) {}

  [[nodiscard]] Duration get_offset(LocalTime local_time) const;
  [[nodiscard]] LocalTime to_local_time(LocalTime remote_time) const;
  /// Holds from the first sample to the last, if both clocks keep their rates between consecutive
  /// samples. A change of the offset that no drift explains, such as a step, is added to it.
  [[nodiscard]] Duration get_error_bound() const;

 private:
  std::vector<OffsetSample> samples_;
};

}  // namespace cuelock
