#pragma once

// The virtual clock of the system tests, in shared memory. It runs at the host's rate up to a
// limit, and then pauses until the heartbeats of server.cpp raise the limit.
//
// The host can stall any thread at any instruction, so no operation takes a lock.

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>
#include <fstream>
#include <string>

namespace virtual_clock {

constexpr std::int64_t kBillion = 1'000'000'000;
/// A paused clock runs this many times slower than the host's, so that readings stay distinct.
constexpr std::int64_t kPauseDivisor = 1024;
/// Unlike CLOCK_MONOTONIC, it has no offset in the time namespaces that `cuelock bench` creates.
constexpr clockid_t kHostClock = CLOCK_BOOTTIME;

constexpr std::int64_t to_nanoseconds(const timespec& time) {
  return (time.tv_sec * kBillion) + time.tv_nsec;
}

constexpr timespec to_timespec(std::int64_t time_ns) {
  return {time_ns / kBillion, time_ns % kBillion};
}

/// The offset of CLOCK_MONOTONIC and CLOCK_MONOTONIC_RAW in the time namespace of this process.
inline std::int64_t read_namespace_offset() {
  std::string clock_name;
  timespec offset{};
  std::ifstream("/proc/self/timens_offsets") >> clock_name >> offset.tv_sec >> offset.tv_nsec;
  return to_nanoseconds(offset);
}

/// The host's clocks at virtual time 0, without the offset of a time namespace.
struct Origins {
  std::int64_t host_ns = 0;
  std::int64_t monotonic_ns = 0;
  std::int64_t raw_ns = 0;
  std::int64_t realtime_ns = 0;
};

/// Virtual times and host times are nanoseconds since `origins`. The initial state is all zeros.
class SharedClock {
 public:
  struct Reading {
    std::uint64_t state = 0;
    std::int64_t host_ns = 0;
    std::int64_t virtual_ns = 0;

    [[nodiscard]] bool is_paused() const { return virtual_ns > get_limit(state); }
  };

  Origins origins;

  /// `read_host_clock` takes a clockid_t and returns nanoseconds.
  [[nodiscard]] Reading read_time(auto read_host_clock) const {
    for (;;) {
      const auto state = state_.load();
      const auto host_ns = read_host_clock(kHostClock) - origins.host_ns;
      const auto virtual_ns = apply_state(state, host_ns);
      if (state == state_.load()) return {state, host_ns, virtual_ns};
    }
  }

  /// Converts a past `host_ns`, such as a receive timestamp.
  [[nodiscard]] std::int64_t to_virtual_time(std::int64_t host_ns) const {
    if (host_ns <= 0) return host_ns;
    auto state = state_.load();
    while (host_ns < get_segment(state).start_ns) {
      const auto& segment = get_segment(state);
      // A later start means that the ring buffer has overwritten the previous segment.
      if (get_segment(segment.previous_state).start_ns >= segment.start_ns) break;
      state = segment.previous_state;
    }
    return apply_state(state, host_ns);
  }

  /// Raises the limit to `limit_ns`, unless the state has changed since `reading`.
  void raise_limit(Reading reading, std::int64_t limit_ns) {
    if (limit_ns <= std::max(get_limit(reading.state), reading.virtual_ns)) return;
    auto index = reading.state % kSegmentCount;
    if (reading.is_paused()) {
      index = ++allocation_count_ % kSegmentCount;
      segments_.at(index) = {reading.host_ns, reading.host_ns - reading.virtual_ns, reading.state};
    }
    const auto state = (static_cast<std::uint64_t>(limit_ns) * kSegmentCount) + index;
    state_.compare_exchange_strong(reading.state, state);
  }

  /// 78 hours.
  static constexpr std::int64_t kMaxLimitNs = (std::int64_t{1} << 48U) - 1;

 private:
  /// The interval from the end of one pause to the end of the next.
  struct Segment {
    std::int64_t start_ns = 0;
    /// The sum of all earlier pauses.
    std::int64_t lag_ns = 0;
    std::uint64_t previous_state = 0;
  };

  static constexpr std::uint64_t kSegmentCount = 1U << 16U;

  static std::int64_t get_limit(std::uint64_t state) {
    return static_cast<std::int64_t>(state / kSegmentCount);
  }

  [[nodiscard]] const Segment& get_segment(std::uint64_t state) const {
    return segments_.at(state % kSegmentCount);
  }

  [[nodiscard]] std::int64_t apply_state(std::uint64_t state, std::int64_t host_ns) const {
    const auto time_ns = host_ns - get_segment(state).lag_ns;
    const auto excess_ns = time_ns - get_limit(state);
    return excess_ns <= 0 ? time_ns : get_limit(state) + 1 + (excess_ns / kPauseDivisor);
  }

  /// The virtual time at which the clock pauses, times kSegmentCount, plus the segment's index.
  std::atomic<std::uint64_t> state_;
  std::atomic<std::uint64_t> allocation_count_;
  std::array<Segment, kSegmentCount> segments_;
};

}  // namespace virtual_clock
