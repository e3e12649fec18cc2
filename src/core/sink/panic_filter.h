#pragma once

#include "timeline/request_queue.h"

namespace cuelock {

/// Judges the late mute of a panic for a voter that lacks the released log, by the rule of
/// PanicMonitor::decide_late_mute.
class PanicFilter {
 public:
  /// Requests that were received before `frame` may be in a snapshot, and are then never added.
  void observe_clock_start(ShowFrame frame) { start_frame_ = std::max(start_frame_, frame); }
  /// For each released request, in log order. Requests may be added again.
  void add_request(const TimedRequest& request);
  /// Whether another panic may have run, or playback started, since a panic of `panic_frame`.
  [[nodiscard]] bool may_be_superseded(ShowFrame panic_frame, ShowFrame current_frame) const;
  /// Whether an added request shows that. It suffices for a copy that its voter has judged.
  [[nodiscard]] bool is_superseded(ShowFrame panic_frame, ShowFrame current_frame) const;
  /// The same, or the last request that matters is another voter's copy of that panic.
  [[nodiscard]] bool has_shared_panic_run(ShowFrame panic_frame, ShowFrame current_frame) const;

 private:
  ShowFrame start_frame_;
  /// A panic that arrived before this frame is superseded.
  ShowFrame first_frame_;
  /// Of the last GO. A scheduled one counts once its frame has passed.
  ShowFrame go_received_frame_;
  ShowFrame go_assigned_frame_;
  /// The index and the received frame of the last panic.
  std::pair<LogIndex, ShowFrame> last_panic_;
  /// The last request that a panic would end. A projected cue may be one.
  LogIndex last_playback_index_;
};

}  // namespace cuelock
