#include "timeline/cue_schedule.h"

#include <algorithm>

#include "timeline/playback.h"
#include "wire/projection.h"

namespace cuelock {
namespace {

/// A player repeats the preview on every frame. Past the step horizon, it ends before the frame
/// that would take it over this count.
constexpr std::size_t kMaxPreviewCueCount = 4096;

/// `cues` are in execution order.
std::vector<MediaNeed> preview_cues(PlaybackState state, std::span<const ScheduledCue* const> cues,
                                    ShowFrame horizon) {
  struct Change {
    MediaNeed need;
    bool shows_media = false;
  };
  std::vector<MediaNeed> needs;
  std::array<Change, 2 * kLayerCount> changes;
  bool has_outgoing_layers = false;
  const auto record_changes = [&](CueKey key, LayerMask changed_layers) {
    auto bits = changed_layers.to_ulong();
    if (has_outgoing_layers |= !state.outgoing_layers.empty(); has_outgoing_layers) {
      state.outgoing_layers.resize(kLayerCount);
      bits |= bits << kLayerCount;
    }
    for (; bits != 0; bits &= bits - 1) {
      const std::size_t index = std::countr_zero(bits);
      const auto& layer = state.get_clip(index);
      auto& [need, shows_media] = changes.at(index);
      if (need.frame != key.frame) {
        if (shows_media) needs.push_back(need);
        need = {key.frame, key.index, key.index};
      }
      shows_media = needs_media(state, index, key.frame);
      need.last_index = std::max(need.last_index, key.index);
      need.layer = layer;
      if (shows_media) need.position = get_position(layer, key.frame, state.media->version);
    }
  };
  for (const auto* cue : cues) {
    execute_steps_before(state, cue->key, record_changes);
    record_changes(cue->key, execute_cue(state, *cue));
  }
  execute_steps_before(state, {horizon + 1}, record_changes);
  for (const auto& change : changes) {
    if (change.shows_media) needs.push_back(change.need);
  }
  std::ranges::stable_sort(needs, {}, &MediaNeed::frame);
  return needs;
}

}  // namespace

CueSchedule::CueSchedule(Snapshot snapshot) : state_(std::move(snapshot.state)) {
  for (auto& cue : snapshot.scheduled_cues) scheduled_[cue.key.frame].push_back(std::move(cue));
}

bool CueSchedule::add_request(ScheduledCue request) {
  const bool is_cancel =
      request.stamped && std::holds_alternative<Cancel>(request.stamped->request.command);
  const auto key = is_cancel ? CueKey{request.stamped->target_frame, request.stamped->target_index}
                             : request.key;
  auto& cues = scheduled_[key.frame];
  if (is_cancel) {
    std::erase_if(cues, [&](const ScheduledCue& cue) { return cue.key == key; });
  } else {
    cues.push_back(std::move(request));
  }
  return key > state_.last_executed;
}

bool CueSchedule::advance_to(ShowFrame frame, std::vector<ExecutedCue>* executions) {
  const auto execute_steps = [&](CueKey limit) {
    for (auto due = find_next_step(state_); due && due->key < limit; due = find_next_step(state_)) {
      const auto& sequence = state_.sequences[due->sequence_index];
      if (executions != nullptr)
        executions->push_back(
            {due->key, {}, sequence.table->steps[sequence.next_index], sequence.list});
      execute_step(state_, *due);
    }
  };
  const auto previous_panic_index = state_.panic_index;
  while (!scheduled_.empty() && scheduled_.begin()->first <= frame) {
    for (const auto& cue : scheduled_.begin()->second) {
      execute_steps(cue.key);
      if (executions != nullptr && cue.key.index >= state_.panic_index)
        executions->push_back({cue.key, cue.stamped});
      execute_cue(state_, cue);
    }
    scheduled_.erase(scheduled_.begin());
  }
  execute_steps({frame + 1});
  if (state_.panic_index != previous_panic_index) discard_before_panic();
  return state_.last_executed.frame <= frame;
}

void CueSchedule::execute_requests(RequestQueue& requests, LogIndex last_index, ShowFrame frame) {
  requests.pop_requests(
      last_index, [&](ScheduledCue request) { std::ignore = add_request(std::move(request)); });
  std::ignore = advance_to(frame);
}

void CueSchedule::discard_before_panic() {
  for (auto& [frame, cues] : scheduled_) {
    std::erase_if(cues,
                  [&](const ScheduledCue& cue) { return cue.key.index < state_.panic_index; });
  }
  std::erase_if(scheduled_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<MediaNeed> CueSchedule::list_media_needs(std::span<const TimedRequest> unreleased,
                                                     ShowFrame horizon,
                                                     ShowFrame step_horizon) const {
  std::vector<const ScheduledCue*> upcoming;
  const auto collect_cue = [&](const ScheduledCue& cue) {
    // A cue that sorts before an executed one has missed its frame and will be rescheduled.
    if ((cue.stamped || cue.projected_actions.size() > 0) && cue.key > state_.last_executed &&
        cue.key.frame <= horizon) {
      upcoming.push_back(&cue);
    }
  };
  std::ranges::for_each(unreleased, collect_cue);
  std::ranges::stable_sort(upcoming, {}, &ScheduledCue::key);
  const auto unreleased_count = std::ssize(upcoming);
  // The hold of an unreleased cue depends on every cue before it.
  const auto required_frame =
      upcoming.empty() ? step_horizon : std::max(step_horizon, upcoming.back()->key.frame);
  for (const auto& [frame, cues] : scheduled_) {
    if (frame > horizon ||
        (frame > required_frame && upcoming.size() + cues.size() > kMaxPreviewCueCount))
      break;
    std::ranges::for_each(cues, collect_cue);
  }
  const auto step = find_next_step(state_);
  if (upcoming.empty() && (!step || step->key.frame > step_horizon)) return {};
  std::ranges::inplace_merge(upcoming, upcoming.begin() + unreleased_count, {}, &ScheduledCue::key);
  return preview_cues(state_, upcoming, step_horizon);
}

Snapshot CueSchedule::make_snapshot(LogPosition position, SurfaceRange surfaces) const {
  Snapshot snapshot{position,
                    {surfaces,
                     {},
                     state_.media,
                     state_.last_executed,
                     state_.history,
                     state_.sequences,
                     state_.panic_index}};
  if (surfaces.count > 0) {
    const auto copy_part = [&](const auto& values, auto& part) {
      const auto count = values.size() / state_.surfaces.count;
      const auto range = std::span(values).subspan((surfaces.first - state_.surfaces.first) * count,
                                                   surfaces.count * count);
      part.assign(range.begin(), range.end());
    };
    copy_part(state_.layers, snapshot.state.layers);
    copy_part(state_.outgoing_layers, snapshot.state.outgoing_layers);
    copy_part(state_.master_attenuations, snapshot.state.master_attenuations);
  }
  for (const auto& [frame, cues] : scheduled_) {
    for (const auto& cue : cues) {
      auto& copy = snapshot.scheduled_cues.emplace_back(cue);
      if (const auto* plain = cue.stamped ? cue.stamped->get_plain_cue() : nullptr) {
        copy = {cue.key, cue.term, SharedBytes(project_actions(plain->actions, surfaces.first))};
      }
    }
  }
  return snapshot;
}

}  // namespace cuelock
