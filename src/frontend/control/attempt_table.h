#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <span>

#include "control/control_input.h"

namespace cuelock {

/// Requests that await a reply. Further ones are refused with kOverloaded.
inline constexpr std::size_t kMaxPendingReplyCount = 50'000;

/// Totals since the node started, over all protocols.
struct ReplyCounters {
  static constexpr std::array<Duration, 10> kLatencyBounds{1ms,  2ms,   5ms,   10ms,  20ms,
                                                           50ms, 100ms, 250ms, 500ms, 2s};
  /// Indexed by ReplyStatus.
  std::array<std::int64_t, 3> status_counts{};
  std::int64_t deferred_count = 0;
  /// From arrival to reply. The last element counts those above all of kLatencyBounds.
  std::array<std::int64_t, kLatencyBounds.size() + 1> latency_counts{};
  Duration latency_sum{};
};

using ReplyHandler = std::function<void(const Reply&)>;

/// The attempts that await a reply.
class AttemptTable {
 public:
  /// Appends the request to `input` unless too many await a reply.
  void add_request(EncodedRequest request, Arrival arrival, ReplyHandler on_reply,
                   ControlInput& input);
  /// Registers an attempt that is not a request, and so is neither limited nor counted.
  [[nodiscard]] AttemptId add_handler(ReplyHandler on_reply);
  /// Calls the handlers of the requests that add_request has refused.
  void report_overloads();
  /// Calls the handlers.
  void finish_attempts(std::span<const AttemptReply> replies);

  [[nodiscard]] AttemptId get_last_attempt() const { return last_attempt_; }
  [[nodiscard]] const ReplyCounters& get_counters() const { return counters_; }

 private:
  struct PendingAttempt {
    ReplyHandler on_reply;
    /// Set for a request.
    std::optional<LocalTime> arrival;
  };

  AttemptId last_attempt_;
  /// Keyed by AttemptId.
  boost::unordered_flat_map<std::uint64_t, PendingAttempt> attempts_;

  std::vector<ReplyHandler> overloaded_handlers_;
  ReplyCounters counters_;
};

}  // namespace cuelock
