#include "player/report_pacer.h"

#include "feed/player_feed.h"
#include "model/hold_rule.h"

namespace cuelock {
namespace {

/// The budget covers one report per tick and this many at once.
constexpr std::int64_t kBurstReportCount = 2;

TokenBucket make_report_limiter(const Rig& rig) {
  const auto count = count_budget_surfaces(rig);
  const auto surface_count = count_sink_surfaces(rig);
  return {rig.frame_rate.get_period() * surface_count / count,
          kBurstReportCount * count / surface_count};
}

}  // namespace

ReportPacer::ReportPacer(NodeContext& context)
    : context_(context), limiter_(make_report_limiter(context.rig)) {}

bool ReportPacer::is_report_due(std::span<const TimedRequest> requests, LogIndex reported,
                                bool fully_held, const ClockEstimator& clock) {
  // The sinks pace their pushes, and thereby these reports.
  if (fully_held && is_fed_by_sinks(context_.rig)) return true;
  // An earlier report would queue at the sink behind the previous ones of the other players.
  const auto next_time = report_time_ + (context_.round_trip * 3 / 2);
  auto due_time = fully_held && !defers_holds_ ? std::max(next_time, limiter_.get_ready_time(1))
                                               : kDistantFuture;
  // An entry that has missed its cutoff waits for a Reschedule, not for a hold.
  const auto open_frame = context_.rig.get_first_open_frame(clock.to_show_time(context_.now));
  std::optional<ShowFrame> frame;
  for (const auto& request : requests) {
    if (request.stamp_index > reported && request.key.frame >= open_frame)
      frame = std::min(request.key.frame, frame.value_or(request.key.frame));
  }
  if (frame) {
    const auto deadline = clock.to_local_time(get_hold_deadline(context_.rig, *frame));
    due_time = std::min(due_time, report_time_ < deadline ? deadline : next_time);
  }
  return context_.check_deadline(due_time);
}

bool ReportPacer::awaits_hold(ReportRequest request) const {
  if (request == ReportRequest::kStandbyHold) return !defers_holds_;
  return request != ReportRequest::kNone;
}

void ReportPacer::observe_report() {
  report_time_ = context_.now;
  limiter_.take_tokens(context_.now, 1);
}

}  // namespace cuelock
