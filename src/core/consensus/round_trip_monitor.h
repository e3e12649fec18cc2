#pragma once

#include <cstdint>
#include <utility>

#include "model/message.h"

namespace cuelock {

/// Judges a voter's link by the round trips of its clock probes to the sink. All voters measure
/// against the same node, so a difference between them is the fault of the slower voter's link.
class RoundTripMonitor {
 public:
  void add_reply(const ClockReply& reply, LocalTime arrival) {
    if (!reply.locked) return;
    // The sink can hold a deferred probe for most of a frame.
    const auto round_trip = (arrival - reply.probe_sent_at) - (reply.sent_at - reply.received_at);
    auto speed = Speed::kModerate;
    if (round_trip >= kMinSlowRoundTrip) speed = Speed::kSlow;
    if (round_trip <= kMaxFastRoundTrip) speed = Speed::kFast;
    if (std::exchange(speed_, speed) != speed) first_arrival_ = arrival;
    last_arrival_ = arrival;
  }

  [[nodiscard]] bool is_slow() const { return has_steady_speed(Speed::kSlow); }
  [[nodiscard]] bool is_fast(LocalTime now) const {
    return now - last_arrival_ < kWindow && has_steady_speed(Speed::kFast);
  }

 private:
  enum class Speed : std::uint8_t { kFast, kModerate, kSlow };

  [[nodiscard]] bool has_steady_speed(Speed speed) const {
    return speed_ == speed && last_arrival_ - first_arrival_ >= kWindow;
  }

  /// The gap between these two keeps leaders from alternating on a network that is slow for all.
  static constexpr Duration kMinSlowRoundTrip = 12ms;
  static constexpr Duration kMaxFastRoundTrip = 3ms;
  static constexpr Duration kWindow = 1s;

  /// That of every round trip from `first_arrival_` to `last_arrival_`.
  Speed speed_ = Speed::kModerate;
  LocalTime first_arrival_ = kDistantPast;
  LocalTime last_arrival_ = kDistantPast;
};

}  // namespace cuelock
