#include "report/performance_summary.h"

#include <algorithm>

namespace cuelock::report {

void RequestTable::add_row(const verify::LoggedRequest& logged) {
  ++total_count;
  if (rows.size() < kMaxRowCount) rows.push_back(logged);
}

void PerformanceSummary::add_tick(const ClosedTick& tick) {
  last_frame = std::max(last_frame, tick.tick);
  tick_lateness.add_sample(tick.tick, tick.lateness / 1.0ms);
  if (tick.muted) ++muted_tick_count;
}

void PerformanceSummary::add_request(const verify::LoggedRequest& logged,
                                     std::int64_t lead_frames) {
  const StampedRequest& stamped = logged.stamped;
  // The leader's own entries, such as timecode anchors, have no request id.
  if (stamped.request.request_id.empty()) return;
  if (logged.refusal_reason == RefusalReason::kBroadcastCopy) return;
  if (logged.refused) {
    refusals.add_row(logged);
    ++refusal_counts[logged.refusal_reason];
    return;
  }
  if (!logged.is_timed()) return;
  if (!logged.acknowledged) {
    unconfirmed_requests.add_row(logged);
    return;
  }
  if (stamped.assigned_frame > stamped.requested_frame) deferrals.add_row(logged);
  if (logged.has_command<TransportCommand>()) transport_commands.add_row(logged);
  if (!logged.is_cue()) return;
  const auto start_frame = std::max(stamped.received_frame, stamped.requested_frame - lead_frames);
  cue_latency.add_sample(stamped.received_frame,
                         static_cast<double>(stamped.assigned_frame - start_frame));
  last_frame = std::max(last_frame, stamped.received_frame);
}

void PerformanceSummary::add_attempt(const ClientAttempt& attempt) {
  if (!attempt.reply || attempt.reply->status != ReplyStatus::kAcknowledged) return;
  const Reply& reply = *attempt.reply;
  if (reply.assigned_frame == ShowFrame() || !performance.contains(reply.log_index)) return;
  acknowledgement_latency.add_sample(reply.received_frame,
                                     (attempt.replied_at - attempt.intended_at) / 1.0ms);
}

}  // namespace cuelock::report
