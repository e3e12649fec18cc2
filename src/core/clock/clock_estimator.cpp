#include "clock/clock_estimator.h"

#include <cmath>

namespace cuelock {
namespace {

/// How far temperature may move a crystal's rate between two estimates.
constexpr double kSkewWander = 5e-6;
constexpr Duration kMaxRateBaseline = 10min;

Duration scale_duration(Duration duration, double factor) {
  return Duration(std::llround(static_cast<double>(duration.count()) * factor));
}

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace

ClockSample make_clock_sample(const ClockReply& reply, LocalTime arrival) {
  const auto elapsed = arrival - reply.probe_sent_at;
  const auto service_time = std::min(reply.sent_at - reply.received_at, elapsed);
  // The two durations come from clocks whose rates differ by less than 0.1%.
  return {reply.probe_sent_at + elapsed / 2, reply.received_at + service_time / 2,
          reply.error + (elapsed - service_time) / 2 + elapsed / 1000};
}

void ClockEstimator::add_sample(const ClockSample& sample) {
  const auto baseline = sample.local_time - rate_anchor_.local_time;
  if (baseline > Duration()) {
    const auto error = divide_durations(sample.error + rate_anchor_.error, baseline);
    if (error <= std::max(skew_error_, kSkewWander)) {
      skew_ = divide_durations(sample.show_time - rate_anchor_.show_time - baseline, baseline);
      skew_error_ = error;
    }
  }
  if (sample.error <= get_error(sample.local_time)) {
    reference_ = sample;
    is_reference_inherited_ = false;
  }
  if (reference_.error < rate_anchor_.error / 2 || baseline > kMaxRateBaseline) {
    rate_anchor_ = reference_;
  }
}

void ClockEstimator::change_source(const ClockSample& sample) {
  // The new source continues an estimate with an error like this one's. It adds that error only
  // once, or a few changes in a row would let a delayed sample replace the reference.
  const auto time = sample.local_time;
  *this = ClockEstimator(
      {time, to_show_time(time), (is_reference_inherited_ ? 1 : 2) * get_error(time)});
  is_reference_inherited_ = true;
  rate_anchor_ = sample;
}

bool ClockEstimator::is_consistent(const ClockSample& sample) const {
  return std::chrono::abs(sample.show_time - to_show_time(sample.local_time)) <=
         sample.error + get_error(sample.local_time);
}

ShowTime ClockEstimator::to_show_time(LocalTime time) const {
  const auto elapsed = time - reference_.local_time;
  return reference_.show_time + elapsed + scale_duration(elapsed, skew_);
}

LocalTime ClockEstimator::to_local_time(ShowTime time) const {
  constexpr Duration kRoundingMargin = 2ns;
  const auto elapsed = time - reference_.show_time;
  return reference_.local_time + elapsed - scale_duration(elapsed, skew_ / (1 + skew_)) +
         kRoundingMargin;
}

Duration ClockEstimator::get_error(LocalTime time) const {
  return reference_.error +
         scale_duration(std::chrono::abs(time - reference_.local_time), skew_error_ + kSkewWander);
}

}  // namespace cuelock
