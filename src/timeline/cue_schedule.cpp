#include "timeline/cue_schedule.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {
namespace {

void execute_cue(PlaybackState& state, const ScheduledCue& cue) {
  const auto [frame, index] = cue.key;
  if (cue.media) {
    state.media = *cue.media;
    for (auto& layer : state.layers) switch_media(layer, frame, state.media);
  } else {
    ++state.history.cue_sequence;
  }
  for (const auto& action : cue.actions) {
    const auto first_layer = (SurfaceId(action.surface) - state.surfaces.first) * kLayerCount;
    apply_action(state.layers.at(first_layer + action.layer), action, frame, state.media);
  }
  state.history.hash = hash_integers(state.history.hash, cue.term.value, index.value, frame.value);
  state.last_executed = cue.key;
}

/// `cues` are in execution order.
std::vector<MediaNeed> preview_cues(PlaybackState state,
                                    std::span<const ScheduledCue* const> cues) {
  std::vector<MediaNeed> needs;
  std::array<MediaNeed, kLayerCount> changes;
  for (std::size_t cue_index = 0; cue_index < cues.size(); ++cue_index) {
    const auto& cue = *cues[cue_index];
    execute_cue(state, cue);
    const auto record_change = [&](MediaNeed& change) {
      if (change.first_index == LogIndex()) change.first_index = cue.key.index;
      change.last_index = cue.key.index;
    };
    if (cue.media) std::ranges::for_each(changes, record_change);
    for (const auto& action : cue.actions) record_change(changes.at(action.layer));
    if (cue_index + 1 < cues.size() && cues[cue_index + 1]->key.frame == cue.key.frame) continue;

    for (std::size_t index = 0; index < kLayerCount; ++index) {
      auto need = std::exchange(changes[index], {});
      if (state.layers[index].empty() || need.first_index == LogIndex()) continue;
      need.position = get_position(state.layers[index], cue.key.frame, state.media.version);
      needs.push_back(need);
    }
  }
  return needs;
}

}  // namespace

CueSchedule::CueSchedule(Snapshot snapshot) : state_(std::move(snapshot.state)) {
  for (auto& cue : snapshot.scheduled_cues) scheduled_[cue.key.frame].push_back(std::move(cue));
}

bool CueSchedule::add_request(TimedRequest request) {
  const auto key = request.cancel_target.value_or(request.key);
  auto& cues = scheduled_[key.frame];
  if (request.cancel_target) {
    std::erase_if(cues, [&](const ScheduledCue& cue) { return cue.key == key; });
  } else {
    cues.push_back(std::move(request));
  }
  return key > state_.last_executed;
}

bool CueSchedule::advance_to(ShowFrame frame) {
  while (!scheduled_.empty() && scheduled_.begin()->first <= frame) {
    for (const auto& cue : scheduled_.begin()->second) execute_cue(state_, cue);
    scheduled_.erase(scheduled_.begin());
  }
  return state_.last_executed.frame <= frame;
}

std::vector<MediaNeed> CueSchedule::list_media_needs(std::span<const TimedRequest> unreleased,
                                                     ShowFrame horizon) const {
  std::vector<const ScheduledCue*> upcoming;
  const auto collect_cue = [&](const ScheduledCue& cue) {
    // A cue that sorts before an executed one has missed its frame and will be rescheduled.
    if ((cue.media || !cue.actions.empty()) && cue.key > state_.last_executed &&
        cue.key.frame <= horizon) {
      upcoming.push_back(&cue);
    }
  };
  for (const auto& [frame, cues] : scheduled_) {
    if (frame > horizon) break;
    std::ranges::for_each(cues, collect_cue);
  }
  std::ranges::for_each(unreleased, collect_cue);
  if (upcoming.empty()) return {};
  std::ranges::sort(upcoming, {}, &ScheduledCue::key);
  return preview_cues(state_, upcoming);
}

Snapshot CueSchedule::make_snapshot(LogPosition position, SurfaceRange surfaces) const {
  Snapshot snapshot{position, {surfaces, {}, state_.media, state_.last_executed, state_.history}};
  if (surfaces.count > 0) {
    const auto layers = std::span(state_.layers)
                            .subspan((surfaces.first - state_.surfaces.first) * kLayerCount,
                                     surfaces.count * kLayerCount);
    snapshot.state.layers.assign(layers.begin(), layers.end());
  }
  for (const auto& [frame, cues] : scheduled_) {
    for (const auto& cue : cues) {
      auto& copy =
          snapshot.scheduled_cues.emplace_back(ScheduledCue{cue.key, cue.term, {}, cue.media});
      std::ranges::copy_if(
          cue.actions, std::back_inserter(copy.actions),
          [&](const LayerAction& action) { return surfaces.contains(SurfaceId(action.surface)); });
    }
  }
  return snapshot;
}

}  // namespace cuelock
