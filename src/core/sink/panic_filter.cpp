#include "sink/panic_filter.h"

namespace cuelock {

void PanicFilter::add_request(const TimedRequest& request) {
  if (!request.stamped || starts_playback(request.stamped->request) ||
      !request.stamped->request.is_immediate())
    last_playback_index_ = std::max(last_playback_index_, request.key.index);
  if (!request.stamped) return;
  const auto& stamped = *request.stamped;
  if (has_verb(stamped.request, is_panic)) {
    last_panic_ = std::max(last_panic_, {request.key.index, stamped.received_frame});
    first_frame_ = std::max(first_frame_, stamped.received_frame + 1);
  } else if (starts_playback(stamped.request)) {
    first_frame_ = std::max(first_frame_, stamped.received_frame);
  } else if (has_verb(stamped.request, fires_cue)) {
    if (go_assigned_frame_ <= stamped.received_frame)
      first_frame_ = std::max(first_frame_, go_received_frame_);
    go_received_frame_ = stamped.received_frame;
    go_assigned_frame_ = request.key.frame;
  }
}

bool PanicFilter::may_be_superseded(ShowFrame panic_frame, ShowFrame current_frame) const {
  return panic_frame < start_frame_ || is_superseded(panic_frame, current_frame);
}

bool PanicFilter::is_superseded(ShowFrame panic_frame, ShowFrame current_frame) const {
  return panic_frame < first_frame_ ||
         (panic_frame < go_received_frame_ && go_assigned_frame_ <= current_frame);
}

bool PanicFilter::has_shared_panic_run(ShowFrame panic_frame, ShowFrame current_frame) const {
  // A starting voter's clock is coarse, and two clocks can be on both sides of a frame boundary.
  constexpr std::int64_t kMaxSkewFrames = 2;
  const auto& [index, received_frame] = last_panic_;
  return is_superseded(panic_frame, current_frame) ||
         (index > last_playback_index_ && received_frame + kMaxSkewFrames >= panic_frame);
}

}  // namespace cuelock
