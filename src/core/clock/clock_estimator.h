#pragma once

#include "model/message.h"

namespace cuelock {

/// A node whose error bound is larger keeps probing for a better sample, for a limited time.
inline constexpr Duration kTargetClockError = 1ms;

/// At `local_time`, the show time was within `error` of `show_time`.
struct ClockSample {
  LocalTime local_time;
  ShowTime show_time;
  Duration error{};
};

/// The error bound holds however the round trip divides between the two directions.
[[nodiscard]] ClockSample make_clock_sample(const ClockReply& reply, LocalTime arrival);

/// Maps local time to show time by an offset and a rate, with an error bound.
///
/// Queueing only ever adds delay, so the sample with the shortest round trip is better than any
/// average. The offset comes from the one sample whose bound, widened by its age, is tightest. The
/// rate comes from two samples far apart.
class ClockEstimator {
 public:
  explicit ClockEstimator(const ClockSample& first) : reference_(first), rate_anchor_(first) {}

  void add_sample(const ClockSample& sample);
  /// Another host continues the show time, at its own rate, and `sample` is the first of it. The
  /// estimate is continuous.
  void change_source(const ClockSample& sample);
  /// False if the bounds of `sample` and of the estimate exclude each other.
  [[nodiscard]] bool is_consistent(const ClockSample& sample) const;

  [[nodiscard]] ShowTime to_show_time(LocalTime time) const;
  /// A local time at which the estimate has reached `time`.
  [[nodiscard]] LocalTime to_local_time(ShowTime time) const;
  [[nodiscard]] Duration get_error(LocalTime time) const;

 private:
  /// Two crystals at opposite ends of a 250 ppm tolerance.
  static constexpr double kMaxSkew = 500e-6;

  ClockSample reference_;
  /// No sample has replaced `reference_` since the last change of the source.
  bool is_reference_inherited_ = false;
  ClockSample rate_anchor_;
  /// Show nanoseconds per local nanosecond, minus 1.
  double skew_ = 0;
  double skew_error_ = kMaxSkew;
};

}  // namespace cuelock
