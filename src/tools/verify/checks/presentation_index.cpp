#include "verify/checks/presentation_index.h"

namespace cuelock::verify {

void PresentationIndex::add_tick(const ClosedTick& tick, std::int64_t dropped_count,
                                 const SurfaceSet& presented) {
  if (tick.tick <= last_tick_) return;
  add_gap(tick, dropped_count);
  // A mute from before the restart is the operator's.
  is_muted_by_restart_ = tick.muted && (is_muted_by_restart_ || (sink_restarted_ && !was_muted_));
  was_muted_ = tick.muted;
  const auto missing = is_muted_by_restart_
                           ? MissingSurfaces{all_surfaces_, MissCause::kMutedByRestart}
                           : MissingSurfaces{all_surfaces_ - presented, MissCause::kSurfaceBlank};
  if (intervals_.empty() || intervals_.begin()->second != missing) intervals_[tick.tick] = missing;
  release_ticks_.try_emplace(tick.release_index, tick.tick);
  last_tick_ = tick.tick;
  sink_restarted_ = false;
}

void PresentationIndex::add_gap(const ClosedTick& next_tick, std::int64_t dropped_count) {
  const auto missing_count = next_tick.tick - last_tick_.value_or(ShowFrame(-1)) - 1;
  const auto classify_last_ticks = [&](std::int64_t tick_count, MissCause cause) {
    // A `tick_count` that includes a recorded tick is wrong, and so proves nothing.
    if (tick_count > 0 && tick_count <= missing_count)
      intervals_[next_tick.tick - tick_count] = {all_surfaces_, cause};
  };
  using enum MissCause;
  classify_last_ticks(missing_count, sink_restarted_ ? kSinkRestarted : kNotRecorded);
  classify_last_ticks(dropped_count, kNotRecorded);
  const Downtime& downtime = next_tick.downtime;
  classify_last_ticks(downtime.tick_count, downtime.clock_skipped ? kClockSkipped : kSinkDown);
}

MissingSurfaces PresentationIndex::find_missing_surfaces(ShowFrame frame) const {
  const auto interval = intervals_.lower_bound(frame);
  if (interval == intervals_.end() || frame > last_tick_)
    return {all_surfaces_, MissCause::kNotRecorded};
  return interval->second;
}

std::optional<ShowFrame> PresentationIndex::find_release_tick(LogIndex index) const {
  const auto release = release_ticks_.lower_bound(index);
  return release == release_ticks_.end() ? std::nullopt : std::optional(release->second);
}

}  // namespace cuelock::verify
