#include "sink/miss_tracker.h"

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr Duration kRetentionTime = 60s;
constexpr std::size_t kMaxRecentCueCount = 8;

SurfaceSet get_executed_surfaces(const ExecutedCue& execution) {
  if (execution.stamped) return execution.stamped->get_required_surfaces();
  SurfaceSet surfaces;
  for (const auto& action : execution.step->actions) surfaces = surfaces | action.surfaces;
  return surfaces;
}

/// Such a request is reported through its steps, which have the cue numbers.
bool has_steps(const StampedRequest& stamped) {
  return stamped.resolution &&
         std::ranges::any_of(stamped.resolution->operations,
                             [](const auto& operation) { return !operation.steps.empty(); });
}

}  // namespace

MissTracker::MissTracker(NodeContext& context, SinkStore& store, ConfirmationTracker& confirmations)
    : context_(context),
      store_(store),
      confirmations_(confirmations),
      checked_tick_(store.get_checked_tick()) {}

void MissTracker::observe_clock_start(ShowTime presented_time, ShowTime unverified_time) {
  if (presented_time == ShowTime()) return;
  unverified_tick_ = context_.rig.frame_rate.get_frame_at(unverified_time);
  checked_tick_ =
      std::max(checked_tick_, std::optional(context_.rig.frame_rate.get_frame_at(presented_time)));
}

void MissTracker::observe_tick(ShowFrame tick, std::span<const ExecutedCue> executions,
                               const SurfaceSet& presented, const SurfaceSet& out_of_service,
                               const Log* complete_log) {
  auto& state = store_.get_hard_state();
  if (tick - state.last_miss_tick >= context_.rig.frame_rate.count_frames(kRetentionTime))
    state.misses = {};
  if (!executions.empty() || !checked_tick_) state.checked_tick = tick;
  const auto checked_tick = std::exchange(checked_tick_, tick).value_or(tick - 1);
  for (const auto& execution : executions) {
    if (execution.key.frame <= checked_tick) continue;
    Observation observation{execution, execution.key.frame == tick ? presented : SurfaceSet(),
                            out_of_service};
    if (execution.stamped || execution.step) {
      check_observation(observation, tick);
    } else if (observation.presented != surfaces_) {
      projected_cues_.push_back(std::move(observation));
    }
  }
  if (complete_log != nullptr) check_projected_cues(*complete_log, tick);
}

void MissTracker::check_observation(const Observation& observation, ShowFrame tick) {
  const auto& [execution, presented, out_of_service] = observation;
  const auto surfaces = (get_executed_surfaces(execution) & surfaces_) - presented;
  if (surfaces.empty()) return;
  if (execution.stamped && execution.key.frame > unverified_tick_)
    confirmations_.record_miss(execution.key.index, surfaces);
  if (!(execution.stamped && has_steps(*execution.stamped)) &&
      !(surfaces - out_of_service).empty()) {
    add_miss(execution, surfaces - out_of_service);
    store_.get_hard_state().last_miss_tick = tick;
  }
}

void MissTracker::check_projected_cues(const Log& log, ShowFrame tick) {
  for (auto& observation : std::exchange(projected_cues_, {})) {
    const auto index = observation.execution.key.index;
    // A new generation may have replaced the entry.
    if (index > log.get_last_index()) continue;
    const auto operation = decode_entry(log.get_entry(index));
    const auto* stamped = std::get_if<StampedRequest>(&operation);
    if (stamped == nullptr) continue;
    observation.execution.stamped = std::make_shared<const StampedRequest>(*stamped);
    check_observation(observation, tick);
  }
}

void MissTracker::add_miss(const ExecutedCue& execution, const SurfaceSet& surfaces) {
  auto& misses = store_.get_hard_state().misses;
  const bool is_unverified = execution.key.frame <= unverified_tick_;
  ++(is_unverified ? misses.unverified_count : misses.count);
  auto& cues = is_unverified ? misses.unverified_cues : misses.cues;
  if (cues.size() == kMaxRecentCueCount) cues.erase(cues.begin());
  cues.push_back({execution.key.frame, execution.key.index,
                  execution.stamped ? execution.stamped->request.request_id : "", execution.list,
                  execution.step ? execution.step->cue_number : "", surfaces});
  if (!is_unverified) new_misses_.push_back(cues.back());
}

}  // namespace cuelock
