#include "voter/go_failure_tracker.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxFailureCount = 32;

}  // namespace

void GoFailureTracker::record_failure(Failure failure) {
  std::erase_if(failures_, [&](const Failure& other) {
    return other.request.id_hash == failure.request.id_hash;
  });
  if (failures_.size() == kMaxFailureCount) failures_.pop_front();
  failures_.push_back(std::move(failure));
  is_raised_ = true;
  searched_index_ = {};
}

void GoFailureTracker::observe_frame(ShowFrame frame) {
  if (!is_raised_) return;
  for (auto& failure : failures_) {
    if (failure.received_frame) continue;
    failure.received_frame =
        frame - context_.rig.frame_rate.count_frames(context_.now - failure.arrival);
  }
}

void GoFailureTracker::follow_state_machine(LogIndex decision_index) {
  if (!is_raised_) return;
  // The log may have had the original before this GO was submitted. A new leader can replace an
  // uncommitted one. A broadcast that was refused as a duplicate does not advance `last_go_index`.
  const auto& state = state_machine_.get_state();
  const auto last_index = std::min(
      decision_index, std::max(state.last_go_index, state.broadcast_filter.get_last_index()));
  const bool is_copy = failures_.back().received_frame &&
                       std::exchange(searched_index_, last_index) != last_index &&
                       has_original(last_index);
  if (is_copy || is_resolved(failures_.back(), decision_index)) is_raised_ = false;
}

bool GoFailureTracker::has_original(LogIndex last_index) const {
  std::vector<LogIndex> copied_indexes;
  bool is_copy = false;
  for (const auto& failure : failures_) {
    if (failure.decision.console != failures_.back().decision.console) continue;
    const auto originals = list_originals(failure);
    const auto original = std::ranges::find_if(originals, [&](LogIndex index) {
      return index <= last_index && std::ranges::count(copied_indexes, index) == 0;
    });
    is_copy = original != originals.end();
    if (is_copy) copied_indexes.push_back(*original);
  }
  return is_copy;
}

std::vector<LogIndex> GoFailureTracker::list_originals(const Failure& failure) const {
  if (!failure.received_frame) return {};
  const auto& frame_rate = context_.rig.frame_rate;
  const auto last_frame =
      *failure.received_frame + frame_rate.count_frames(failure.interval.latest - failure.arrival);
  const auto& state = state_machine_.get_state();
  const StampedRequest stamped{failure.request.to_request(),
                               last_frame - frame_rate.count_frames(failure.interval.uncertainty)};
  if (auto originals = state.broadcast_filter.list_originals(stamped); !originals.empty())
    return originals;
  return state.console_filter.list_copied_gos(stamped, last_frame, *state.shows.get_loaded());
}

bool GoFailureTracker::is_resolved(const Failure& failure, LogIndex decision_index) const {
  const auto is_recent = [&](const RequestRecord& record, Duration max_lead) {
    return failure.received_frame && *failure.received_frame - record.received_frame <=
                                         context_.rig.frame_rate.count_frames(max_lead);
  };
  const auto& state = state_machine_.get_state();
  const auto scope = state.get_request_scope();
  const auto* record = state_machine_.get_requests().find_record(
      failure.request.id_hash, std::max<std::int64_t>(scope - 1, 0), scope);
  auto previous_index = failure.previous_go_index;
  if (record != nullptr && failure.request.has_fingerprint(record->fingerprint) &&
      is_recent(*record, record->scope == scope ? kRetryWindow : 0s)) {
    if (record->decision_index != LogIndex() && record->decision_index <= decision_index)
      return true;
    previous_index = std::max(previous_index, record->log_index);
  }
  if (!state.last_go || state.last_go_index <= previous_index) return false;
  const auto& last_go = state_machine_.get_requests().read_record(*state.last_go);
  return failure.received_frame &&
         last_go.received_frame - *failure.received_frame >=
             context_.rig.frame_rate.count_frames(failure.interval.latest - failure.arrival);
}

}  // namespace cuelock
