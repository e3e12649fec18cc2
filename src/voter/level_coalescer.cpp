#include "voter/level_coalescer.h"

namespace cuelock {

void LevelCoalescer::set_level(const Action& action) {
  for (auto& older : pending_) {
    if (older.layer == action.layer) older.surfaces = older.surfaces - action.surfaces;
  }
  std::erase_if(pending_, [](const Action& older) { return older.surfaces.empty(); });
  pending_.push_back(action);
}

std::optional<Request> LevelCoalescer::take_request() {
  const auto frame_rate = context_.rig.frame_rate;
  if (pending_.empty() || in_flight_ ||
      !context_.check_interval(next_request_time_, frame_rate.get_period()))
    return std::nullopt;
  in_flight_ = true;
  const auto end =
      pending_.begin() + static_cast<std::ptrdiff_t>(std::min(pending_.size(), kMaxActionCount));
  Request request{fmt::format("faders-{:016x}-{}", context_.incarnation.value, ++request_count_),
                  "faders", Cue{{pending_.begin(), end}}};
  // The cue can no longer run when its attempt times out.
  request.max_delay_frames = frame_rate.count_frames(kRequestTimeout / 2);
  pending_.erase(pending_.begin(), end);
  return request;
}

void LevelCoalescer::finish_request() {
  in_flight_ = false;
  if (!pending_.empty()) context_.wake_at(std::max(context_.now, next_request_time_));
}

}  // namespace cuelock
