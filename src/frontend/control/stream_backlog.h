#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "model/arrival.h"
#include "system/clock.h"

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

  /// The kernel gives a backlog the time of the peer's close. Returns `arrival`, the result of
  /// `observe_read`, with the time of the last data instead. TLS closes with data, so there the
  /// close counts as later input.
  [[nodiscard]] Arrival exclude_peer_close(int socket, Arrival arrival, bool is_encrypted) {
    tcp_info info{};
    socklen_t size = sizeof info;
    const bool has_closed = arrival.uncertainty > Duration() &&
                            ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
                            info.tcpi_state != TCP_ESTABLISHED;
    has_tls_close_ = has_closed && is_encrypted;
    if (!has_closed) return arrival;
    const auto data_time =
        read_monotonic_clock() + kMaxKernelTick - (info.tcpi_last_data_recv * 1ms);
    const auto earliest = arrival.get_earliest();
    // A positive uncertainty marks the input of a stall.
    arrival.latest = std::clamp<LocalTime>(data_time, earliest + Duration(1), arrival.latest);
    arrival.uncertainty = arrival.latest - earliest;
    return arrival;
  }

  /// The arrival of the next message, which the read with `arrival` has completed.
  [[nodiscard]] Arrival observe_message(Arrival arrival, bool has_later_input) {
    const auto previous_time = std::exchange(message_time_, arrival.latest);
    arrival.has_earlier_input = previous_time >= arrival.get_earliest();
    arrival.has_later_input = has_later_input || has_tls_close_;
    return arrival;
  }

 private:
  static constexpr std::size_t kLargeReadBytes = 4096;
  /// The resolution of tcp_info at CONFIG_HZ=100.
  static constexpr Duration kMaxKernelTick = 10ms;
  static constexpr Duration kMaxRoundTrip = 50ms;
  /// Ends the backlog of a sender whose reads are always large.
  static constexpr Duration kMaxDuration = 1s;

  std::uint64_t stream_id_ = generate_stream_id();
  LocalTime start_time_;
  LocalTime end_time_ = kDistantPast;
  LocalTime deadline_;
  LocalTime message_time_ = kDistantPast;
  bool has_tls_close_ = false;
};

}  // namespace cuelock
