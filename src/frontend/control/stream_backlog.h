#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "model/arrival.h"

namespace cuelock {

/// A new Arrival::stream_id. Any thread may call it.
inline std::uint64_t generate_stream_id() {
  static std::atomic<std::uint64_t> last_id;
  return ++last_id;
}

/// Follows one TCP connection after a stall. Input that did not fit into the receive window has
/// waited in the sender, and arrives afterwards with new timestamps, in a series of large reads.
class StreamBacklog {
 public:
  /// `arrival` is the result of ControlHub::get_stream_arrival for a read of `byte_count` bytes.
  /// Returns it, extended to the start of the stall if those bytes may belong to its backlog.
  [[nodiscard]] Arrival observe_read(Arrival arrival, std::size_t byte_count, LocalTime now) {
    arrival.stream_id = stream_id_;
    const bool continues_backlog = arrival.latest <= end_time_;
    const bool has_stalled = arrival.is_expired(now);
    if (continues_backlog)
      arrival.uncertainty = std::max(arrival.uncertainty, arrival.latest - start_time_);
    if (byte_count >= kLargeReadBytes && (has_stalled || continues_backlog)) {
      start_time_ = arrival.get_earliest();
      if (has_stalled) deadline_ = now + kMaxDuration;
      end_time_ = std::min(now + kMaxRoundTrip, deadline_);
    }
    return arrival;
  }

  /// The arrival of the next message, which the read with `arrival` has completed.
  [[nodiscard]] Arrival observe_message(Arrival arrival, bool has_later_input) {
    const auto previous_time = std::exchange(message_time_, arrival.latest);
    arrival.has_earlier_input = previous_time >= arrival.get_earliest();
    arrival.has_later_input = has_later_input;
    return arrival;
  }

 private:
  static constexpr std::size_t kLargeReadBytes = 4096;
  static constexpr Duration kMaxRoundTrip = 50ms;
  /// Ends the backlog of a sender whose reads are always large.
  static constexpr Duration kMaxDuration = 1s;

  std::uint64_t stream_id_ = generate_stream_id();
  LocalTime start_time_;
  LocalTime end_time_ = kDistantPast;
  LocalTime deadline_;
  LocalTime message_time_ = kDistantPast;
};

}  // namespace cuelock
