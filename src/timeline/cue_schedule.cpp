#include "timeline/cue_schedule.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {

bool CueSchedule::add_request(TimedRequest request) {
  const auto key = request.cancel_target.value_or(request.key);
  auto& cues = scheduled_[key.frame];
  if (request.cancel_target) {
    std::erase_if(cues, [&](const ScheduledCue& cue) { return cue.position.index == key.index; });
  } else {
    cues.push_back({{request.term, key.index}, std::move(request.actions)});
  }
  return key > last_executed_;
}

bool CueSchedule::advance_to(ShowFrame frame) {
  for (; !scheduled_.empty() && scheduled_.begin()->first <= frame;
       scheduled_.erase(scheduled_.begin())) {
    const auto& [cue_frame, cues] = *scheduled_.begin();
    for (const auto& [position, actions] : cues) {
      for (const auto& action : actions) state_.apply_action(action, cue_frame, *rig_);
      ++history_.cue_sequence;
      history_.hash =
          hash_integers(history_.hash, position.term.value, position.index.value, cue_frame.value);
      last_executed_ = {cue_frame, position.index};
    }
  }
  return last_executed_.frame <= frame;
}

std::vector<MediaNeed> CueSchedule::list_media_needs(std::span<const TimedRequest> unreleased,
                                                     ShowFrame horizon) const {
  using KeyedAction = std::pair<CueKey, const LayerAction*>;
  std::vector<KeyedAction> actions;
  for (const auto& [frame, cues] : scheduled_) {
    if (frame > horizon) break;
    for (const auto& cue : cues) {
      for (const auto& action : cue.actions)
        actions.emplace_back(CueKey{frame, cue.position.index}, &action);
    }
  }
  for (const auto& request : unreleased) {
    // A cue that sorts before an executed one has missed its frame and will be rescheduled.
    if (request.key.frame > horizon || request.key < last_executed_) continue;
    for (const auto& action : request.actions) actions.emplace_back(request.key, &action);
  }
  std::vector<MediaNeed> needs;
  if (actions.empty()) return needs;

  std::ranges::stable_sort(actions, {}, &KeyedAction::first);
  auto preview = state_;
  std::array<MediaNeed, kLayerCount> changes;
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const auto& [key, action] = actions[index];
    preview.apply_action(*action, key.frame, *rig_);
    auto& change = changes.at(action->layer);
    if (change.first_index == LogIndex()) change.first_index = key.index;
    change.last_index = key.index;
    if (index + 1 < actions.size() && actions[index + 1].first.frame == key.frame) continue;

    for (std::size_t layer_index = 0; layer_index < kLayerCount; ++layer_index) {
      auto need = std::exchange(changes[layer_index], {});
      const auto& layer = preview.layers[layer_index];
      if (!layer || need.first_index == LogIndex()) continue;
      need.position = layer->get_position(key.frame);
      needs.push_back(need);
    }
  }
  return needs;
}

}  // namespace cuelock
