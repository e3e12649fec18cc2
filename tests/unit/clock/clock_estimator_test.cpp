#include "clock/clock_estimator.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace cuelock {
namespace {

/// A reference clock that runs `skew_ppm` faster than the local one.
struct DriftingReference {
  std::int64_t skew_ppm;

  [[nodiscard]] ShowTime to_show_time(LocalTime time) const {
    return ShowTime(1h + time.time_since_epoch() + time.time_since_epoch() * skew_ppm / 1'000'000);
  }
  [[nodiscard]] ClockSample exchange_timestamps(LocalTime start, Duration outbound,
                                                Duration inbound) const {
    const auto served_at = to_show_time(start + outbound);
    return make_clock_sample(
        {.probe_sent_at = start, .received_at = served_at, .sent_at = served_at},
        start + outbound + inbound);
  }
};

RC_GTEST_PROP(ClockEstimator, ErrorBoundContainsTheTrueTime,
              (std::int8_t skew,
               const std::vector<std::pair<std::uint16_t, std::uint16_t>>& delays)) {
  const DriftingReference reference{std::int64_t{3} * skew};
  LocalTime now;
  ClockEstimator estimator(reference.exchange_timestamps(now, 2ms, 10us));
  for (const auto& [outbound, inbound] : delays) {
    estimator.add_sample(
        reference.exchange_timestamps(now, 1us + outbound * 100ns, 1us + inbound * 100ns));
    now += 250ms;
    RC_ASSERT(std::chrono::abs(estimator.to_show_time(now) - reference.to_show_time(now)) <=
              estimator.get_error(now));
    RC_ASSERT(estimator.to_show_time(estimator.to_local_time(ShowTime(2h))) >= ShowTime(2h));
  }
}

TEST(ClockEstimator, DelayedSamplesOfSuccessiveSourcesDoNotMoveIt) {
  const DriftingReference reference{0};
  LocalTime now;
  ClockEstimator estimator(reference.exchange_timestamps(now, 200us, 200us));
  for (; now < LocalTime(300ms); now += 30ms) {
    const auto sample = reference.exchange_timestamps(now, 10ms, 200us);
    estimator.change_source(sample);
    estimator.add_sample(sample);
  }
  EXPECT_LT(std::chrono::abs(estimator.to_show_time(now) - reference.to_show_time(now)), 100us);
}

TEST(ClockEstimator, HoldsItsRateForTenMinutes) {
  const DriftingReference reference{200};
  LocalTime now;
  ClockEstimator estimator(reference.exchange_timestamps(now, 90us, 10us));
  for (; now < LocalTime(60s); now += 250ms)
    estimator.add_sample(reference.exchange_timestamps(now, 10us, 90us));
  now += 10min;
  // Without a rate estimate the difference would be 120 ms.
  EXPECT_LT(std::chrono::abs(estimator.to_show_time(now) - reference.to_show_time(now)), 1ms);
}

}  // namespace
}  // namespace cuelock
