#pragma once

#include <deque>

#include "base/round_trip_estimator.h"
#include "consensus/retransmission_timer.h"

namespace cuelock {

/// Repeats the leader's latest ReleaseRequest until the sink answers it, and through the other
/// voters too while the sink does not answer directly.
class SinkLink {
 public:
  explicit SinkLink(NodeContext& context) : context_(context) {}

  /// Sends `request` if it has changed, or is lost. The sink reports each change by itself, so
  /// `awaiting_report` only shortens the silence after which that report counts as lost.
  void send_request(ReleaseRequest request, bool awaiting_report);
  void observe_report(NodeId sender, const ReleaseReport& report);

 private:
  [[nodiscard]] bool is_request_due(bool awaiting_report);
  [[nodiscard]] Duration get_timeout() const;

  NodeContext& context_;
  ReleaseRequest sent_request_;
  /// The send times of the latest requests that no direct report has answered.
  std::deque<LocalTime> send_times_;
  RoundTripEstimator round_trips_;
  RetransmissionTimer retransmission_;
  /// The sequence number at which the request last changed or became due, until it is answered.
  std::optional<std::int64_t> unanswered_sequence_;
  LocalTime report_time_ = kDistantPast;
  LocalTime request_time_ = kDistantPast;
  /// When the first request since the last direct report was sent.
  LocalTime unanswered_since_ = kDistantFuture;
  bool relaying_ = false;
};

}  // namespace cuelock
