#pragma once

#include <optional>

#include "model/message.h"

namespace cuelock {

/// Judges a voter's link by the round trips of its clock probes to the sink. All voters measure
/// against the same node, so a difference between them is the fault of the slower voter's link.
class RoundTripMonitor {
 public:
  void add_reply(const ClockReply& reply, LocalTime arrival) {
    if (!reply.locked) return;
    last_arrival_ = arrival;
    // The sink can hold a deferred probe for most of a frame.
    round_trip_ = (arrival - reply.probe_sent_at) - (reply.sent_at - reply.received_at);
    if (round_trip_ < kMinSlowRoundTrip) {
      first_slow_arrival_.reset();
    } else if (!first_slow_arrival_) {
      first_slow_arrival_ = arrival;
    }
  }

  /// Every round trip has been slow for at least kWindow.
  [[nodiscard]] bool is_slow() const {
    return first_slow_arrival_ && last_arrival_ - *first_slow_arrival_ >= kWindow;
  }
  [[nodiscard]] bool is_fast(LocalTime now) const {
    return now - last_arrival_ < kWindow && round_trip_ <= kMaxFastRoundTrip;
  }

 private:
  /// The gap between these two keeps leaders from alternating on a network that is slow for all.
  static constexpr Duration kMinSlowRoundTrip = 12ms;
  static constexpr Duration kMaxFastRoundTrip = 3ms;
  static constexpr Duration kWindow = 1s;

  LocalTime last_arrival_ = kDistantPast;
  Duration round_trip_{};
  std::optional<LocalTime> first_slow_arrival_;
};

}  // namespace cuelock
