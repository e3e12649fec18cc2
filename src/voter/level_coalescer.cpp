#include "voter/level_coalescer.h"

#include "sequencer/fader_order.h"

namespace cuelock {
namespace {

constexpr Duration kRetryTime = 2s;

}  // namespace

void LevelCoalescer::set_level(const Action& action, LocalTime arrival) {
  if (context_.now - arrival > kMaxInputStall) return context_.record_event("fader_level_dropped");
  for (auto& [older, time, sent] : pending_) {
    if (older.layer == action.layer) older.surfaces = older.surfaces - action.surfaces;
  }
  std::erase_if(pending_, [](const Level& older) { return older.action.surfaces.empty(); });
  pending_.push_back({action, arrival});
}

std::optional<Request> LevelCoalescer::take_request() {
  const auto frame_rate = context_.rig.frame_rate;
  if (pending_.empty() || in_flight_ ||
      !context_.check_interval(next_request_time_, frame_rate.get_period()))
    return std::nullopt;
  in_flight_ = true;
  Cue cue;
  for (auto& level : std::span(pending_).first(std::min(pending_.size(), kMaxActionCount))) {
    cue.actions.push_back(level.action);
    level.sent = true;
  }
  auto request = make_fader_request(context_, ++request_count_, std::move(cue));
  // The cue can no longer run when its attempt times out.
  request.max_delay_frames = frame_rate.count_frames(kRequestTimeout / 2);
  return request;
}

void LevelCoalescer::finish_request(bool succeeded) {
  in_flight_ = false;
  const auto finished_count = std::erase_if(pending_, [&](const Level& level) {
    return succeeded ? level.sent : context_.now - level.time > kRetryTime;
  });
  if (!succeeded && finished_count > 0) context_.record_event("fader_level_dropped");
  for (auto& level : pending_) level.sent = false;
  if (!pending_.empty()) context_.wake_at(std::max(context_.now, next_request_time_));
}

}  // namespace cuelock
