#include "sequencer/schedule_forecast.h"

#include <fmt/format.h>

#include "timeline/sequence.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxTotalCost = 20'000;
/// Every player executes all cues of a frame within one tick, whichever surfaces they address.
constexpr std::size_t kMaxCueCountPerFrame = 2500;
constexpr std::size_t kSurfacesPerCostUnit = 64;
/// Every node looks at every running chain for each cue that it executes.
constexpr std::size_t kChainCost = 64;

std::size_t compute_cost(const Step& step) {
  return 1 + step.actions.size();
}

std::size_t compute_cost(const StampedRequest& stamped) {
  const auto& request = stamped.request;
  const bool has_waits = stamped.resolution && stamped.resolution->duration_frames > 0;
  if (!request.at_frame && !request.delay_frames && !has_waits) return 0;
  std::size_t cost = 0;
  if (const auto* cue = std::get_if<Cue>(&request.command)) {
    for (const auto& action : cue->actions) {
      std::size_t surface_count = 0;
      action.surfaces.visit_members([&](SurfaceId) { ++surface_count; });
      cost += (surface_count + kSurfacesPerCostUnit - 1) / kSurfacesPerCostUnit;
    }
  } else if (stamped.resolution) {
    for (const auto& operation : stamped.resolution->operations) {
      cost += kChainCost;
      for (const auto& step : operation.steps) cost += compute_cost(step);
    }
  }
  return cost;
}

/// Empty for a timecode sequence, which no request has scheduled.
std::span<const std::shared_ptr<const Step>> get_waiting_steps(const Sequence& sequence) {
  if (sequence.is_timecode) return {};
  return std::span(sequence.table->steps).subspan(sequence.next_index);
}

std::size_t compute_cost(const CueSchedule& schedule) {
  std::size_t cost = 0;
  for (const auto& [frame, cues] : schedule.get_scheduled_cues()) {
    for (const auto& cue : cues) cost += compute_cost(*cue.stamped);
  }
  for (const auto& sequence : schedule.get_state().sequences) {
    if (!sequence.is_timecode) cost += kChainCost;
    for (const auto& step : get_waiting_steps(sequence)) cost += compute_cost(*step);
  }
  return cost;
}

bool can_play(const std::vector<Action>& actions, const MediaSwitch& media) {
  return std::ranges::all_of(actions, [&](const Action& action) {
    return action.type != ActionType::kPlay ||
           action.position_frames < media.get_frame_count(action.asset);
  });
}

}  // namespace

bool ScheduleForecast::reserve_capacity(const StampedRequest& stamped) {
  const auto cost = compute_cost(stamped);
  if (cost == 0) return true;
  auto total_cost = total_cost_.value_or(kMaxTotalCost);
  const CueKey key{std::max(stamped.received_frame, state_machine_.get_state().minimum_frame),
                   state_machine_.get_position().index + 1};
  const auto has_capacity = [&] {
    return total_cost + cost <= kMaxTotalCost &&
           (stamped.request.is_immediate() ||
            count_cues(stamped.assigned_frame) < kMaxCueCountPerFrame);
  };
  if (!has_capacity() && advance_to(key)) {
    total_cost = compute_cost(schedule_);
    reserved_counts_.clear();
  }
  const bool fits = has_capacity();
  total_cost_ = total_cost + (fits ? cost : 0);
  if (fits) ++reserved_counts_[stamped.assigned_frame];
  return fits;
}

std::size_t ScheduleForecast::count_cues(ShowFrame frame) const {
  const auto& scheduled_cues = schedule_.get_scheduled_cues();
  const auto scheduled = scheduled_cues.find(frame);
  const auto reserved = reserved_counts_.find(frame);
  return (scheduled == scheduled_cues.end() ? 0 : scheduled->second.size()) +
         (reserved == reserved_counts_.end() ? 0 : reserved->second);
}

std::optional<std::string> ScheduleForecast::find_dependent_cue(const MediaSwitch& media,
                                                                CueKey key) {
  advance_to(key);
  for (const auto& sequence : schedule_.get_state().sequences) {
    for (const auto& step : std::span(sequence.table->steps).subspan(sequence.next_index)) {
      const bool has_started =
          !sequence.is_timecode || sequence.origin <= key.frame - get_chain_offset(*step);
      if (has_started && !can_play(step->actions, media))
        return fmt::format("cue {} of {}", step->cue_number, sequence.list);
    }
  }
  for (const auto& [frame, cues] : schedule_.get_scheduled_cues()) {
    for (const auto& cue : cues) {
      if (!can_play(*cue.stamped, media))
        return fmt::format("request {} at frame {}", cue.stamped->request.request_id, frame.value);
    }
  }
  return std::nullopt;
}

bool ScheduleForecast::advance_to(CueKey key) {
  const auto& state = state_machine_.get_state();
  if (!frame_) schedule_ = state.schedule;
  bool changed = frame_ < key.frame;
  for (; request_count_ < state.undecided.size(); ++request_count_) {
    const auto& undecided = state.undecided[request_count_];
    if (undecided.index >= key.index) break;
    if (!undecided.affects_schedule) continue;
    auto stamped = state_machine_.read_request(undecided);
    if (reschedule_ != nullptr && undecided.index > reschedule_->release_index) {
      if (reschedule_->find_refusal(undecided.index) != nullptr) continue;
      stamped.assigned_frame = std::max(stamped.assigned_frame, reschedule_->frame);
    }
    std::ignore =
        schedule_.add_request(make_timed_request({{}, undecided.index}, std::move(stamped)));
    changed = true;
  }
  frame_ = std::max(frame_.value_or(key.frame), key.frame);
  std::ignore = schedule_.advance_to(*frame_);
  return changed;
}

bool can_play(const StampedRequest& stamped, const MediaSwitch& media) {
  if (const auto* cue = std::get_if<Cue>(&stamped.request.command))
    return can_play(cue->actions, media);
  return !stamped.resolution ||
         std::ranges::all_of(stamped.resolution->operations, [&](const auto& operation) {
           return std::ranges::all_of(
               operation.steps, [&](const Step& step) { return can_play(step.actions, media); });
         });
}

}  // namespace cuelock
