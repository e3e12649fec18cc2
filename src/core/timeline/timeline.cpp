#include "timeline/timeline.h"

namespace cuelock {

Timeline::Timeline(NodeContext& context, const Log& log, const SnapshotBuilder& snapshots,
                   ReleaseObserver observer)
    : context_(context),
      log_(log),
      snapshots_(snapshots),
      observer_(std::move(observer)),
      schedule_(snapshots.get_schedule()) {}

void Timeline::follow_log(LogIndex release_index) {
  if (release_index < release_index_ || !log_.contains(final_position_) ||
      final_position_.index < snapshots_.get_position().index || voids_reschedule(release_index)) {
    rebuild_state(release_index);
    return;
  }
  if (!log_.contains(read_position_)) {
    unreleased_.clear();
    declarations_.clear();
    read_position_ = final_position_;
  }
  read_log(release_index);
  if (rebuild_index_ && release_index >= *rebuild_index_) rebuild_state(release_index);
}

bool Timeline::voids_reschedule(LogIndex release_index) const {
  return context_.rig.has_sink_pairs() && release_index > release_index_ &&
         std::ranges::any_of(declarations_, [&](const Declaration& declaration) {
           return declaration.is_reschedule() && declaration.release_index < release_index &&
                  release_index < declaration.index;
         });
}

LogIndex Timeline::find_last_reschedule() const {
  const auto last = std::find_if(declarations_.rbegin(), declarations_.rend(),
                                 std::mem_fn(&Declaration::is_reschedule));
  return last != declarations_.rend() ? last->index : LogIndex();
}

const PlaybackState& Timeline::advance_to(ShowFrame frame) {
  auto* executions = observer_ ? &executions_ : nullptr;
  if (!schedule_.advance_to(frame, executions)) {
    rebuild_state(release_index_);
    std::ignore = schedule_.advance_to(frame, executions);
  }
  return get_state();
}

void Timeline::read_log(LogIndex release_index) {
  release_index_ = release_index;
  read_entries(release_index);
  finalize_requests(release_index);
  for (; !declarations_.empty() && declarations_.front().index <= release_index;
       declarations_.pop_front()) {
    if (!declarations_.front().is_reschedule())
      decided_index_ = declarations_.front().release_index;
  }
  // A release between a Reschedule and its `release_index` is one that the sink lost in a power
  // failure. The next release shows whether that Reschedule remains valid.
  const auto precedes_release = [&](const Declaration& declaration) {
    return declaration.is_reschedule() && declaration.release_index < release_index;
  };
  // Without a release, `declarations_` covers the whole log.
  if (release_index != LogIndex() && std::ranges::any_of(declarations_, precedes_release))
    request_rebuild(release_index + 1);
  read_entries(log_.get_last_index());
}

void Timeline::read_entries(LogIndex last) {
  while (read_position_.index < last) {
    read_position_ = log_.get_position(read_position_.index + 1);
    const auto declaration = unreleased_.read_entry(log_, read_position_.index);
    if (!declaration) continue;
    // The snapshot already has the effect of a Reschedule on its own requests.
    if (declaration->is_reschedule() &&
        std::max(declaration->release_index, snapshots_.get_position().index) <
            final_position_.index)
      request_rebuild(declaration->index);
    // With sink pairs, a Reschedule that never commits may name a proposal that is never latched.
    if (!declaration->is_reschedule() || !context_.rig.has_sink_pairs())
      finalize_requests(declaration->release_index);
    declarations_.push_back(*declaration);
  }
}

void Timeline::finalize_requests(LogIndex last) {
  if (last <= final_position_.index) return;
  final_position_ = log_.get_position(last);
  unreleased_.pop_requests(last, [&](TimedRequest request) {
    if (observer_) observer_(request);
    if (!schedule_.add_request(std::move(request))) request_rebuild(LogIndex());
  });
}

void Timeline::request_rebuild(LogIndex release_index) {
  rebuild_index_ = std::min(release_index, rebuild_index_.value_or(release_index));
}

void Timeline::rebuild_state(LogIndex release_index) {
  context_.record_event("timeline_rebuilt");
  schedule_ = snapshots_.get_schedule();
  executions_.clear();
  unreleased_.clear();
  declarations_.clear();
  read_position_ = final_position_ = snapshots_.get_position();
  decided_index_ = final_position_.index;
  rebuild_index_.reset();
  read_log(release_index);
}

}  // namespace cuelock
