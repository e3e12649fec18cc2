#include "voter/go_failure_tracker.h"

namespace cuelock {

void GoFailureTracker::observe_frame(ShowFrame frame) {
  if (!failure_ || failure_->received_frame) return;
  failure_->received_frame =
      frame - context_.rig.frame_rate.count_frames(context_.now - failure_->arrival);
}

void GoFailureTracker::follow_ledger(LogIndex decision_index) {
  if (!failure_) return;
  // The log may have had the original before this GO was submitted. A new leader can replace an
  // uncommitted one.
  const auto last_index = std::min(decision_index, ledger_.get_state().last_go_index);
  const bool is_copy = failure_->received_frame &&
                       std::exchange(failure_->searched_index, last_index) != last_index &&
                       find_original(*failure_).value_or(last_index + 1) <= last_index;
  if (is_copy || is_resolved(*failure_, decision_index)) failure_.reset();
}

std::optional<LogIndex> GoFailureTracker::find_original(const Failure& failure) const {
  const auto& frame_rate = context_.rig.frame_rate;
  const auto last_frame =
      *failure.received_frame + frame_rate.count_frames(failure.interval.latest - failure.arrival);
  const auto& state = ledger_.get_state();
  return state.go_filter.find_copied_go(
      {failure.request.to_request(),
       last_frame - frame_rate.count_frames(failure.interval.uncertainty)},
      last_frame, *state.shows.get_loaded());
}

bool GoFailureTracker::is_resolved(const Failure& failure, LogIndex decision_index) const {
  const auto is_recent = [&](const RequestRecord& record, Duration max_lead) {
    return failure.received_frame && *failure.received_frame - record.received_frame <=
                                         context_.rig.frame_rate.count_frames(max_lead);
  };
  const auto& state = ledger_.get_state();
  const auto scope = state.get_request_scope();
  const auto* record = ledger_.get_requests().find_record(
      failure.request.id_hash, std::max<std::int64_t>(scope - 1, 0), scope);
  auto previous_index = failure.previous_go_index;
  if (record != nullptr && failure.request.has_fingerprint(record->fingerprint) &&
      is_recent(*record, record->scope == scope ? kRetryWindow : 0s)) {
    if (record->decision_index != LogIndex() && record->decision_index <= decision_index)
      return true;
    previous_index = std::max(previous_index, record->log_index);
  }
  if (!state.last_go || state.last_go_index <= previous_index) return false;
  const auto& last_go = ledger_.get_requests().read_record(*state.last_go);
  return failure.received_frame &&
         last_go.received_frame - *failure.received_frame >=
             context_.rig.frame_rate.count_frames(failure.interval.latest - failure.arrival);
}

}  // namespace cuelock
