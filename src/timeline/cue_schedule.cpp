#include "timeline/cue_schedule.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {

bool CueSchedule::add_request(PendingRequest request) {
  auto& stamped = request.stamped;
  auto* cue = std::get_if<Cue>(&stamped.request.command);
  if (cue == nullptr) {
    const Key target{stamped.target_frame, stamped.target_index};
    scheduled_.erase(target);
    return target > last_executed_;
  }
  const Key key{stamped.assigned_frame, request.position.index};
  auto& scheduled = scheduled_.try_emplace(scheduled_.end(), key)->second;
  scheduled.term = request.position.term;
  std::erase_if(cue->actions, [&](const Action& action) { return !is_addressed(action); });
  if (!cue->actions.empty()) scheduled.actions = std::move(cue->actions);
  return key > last_executed_;
}

bool CueSchedule::advance_to(ShowFrame frame) {
  while (!scheduled_.empty() && scheduled_.begin()->first.frame <= frame) {
    const auto& [key, cue] = *scheduled_.begin();
    for (const auto& action : cue.actions) state_.apply_action(action, key.frame, *rig_);
    ++history_.cue_sequence;
    history_.hash = hash_integers(history_.hash, cue.term.value, key.index.value, key.frame.value);
    last_executed_ = key;
    scheduled_.erase(scheduled_.begin());
  }
  return last_executed_.frame <= frame;
}

std::vector<MediaNeed> CueSchedule::list_media_needs(const PendingRequests& unreleased,
                                                     ShowFrame horizon) const {
  using KeyedAction = std::pair<Key, const Action*>;
  std::vector<KeyedAction> actions;
  const auto collect_actions = [&](Key key, const std::vector<Action>& candidates) {
    for (const auto& action : candidates) {
      if (is_addressed(action)) actions.emplace_back(key, &action);
    }
  };
  for (const auto& [key, cue] : scheduled_) {
    if (key.frame > horizon) break;
    collect_actions(key, cue.actions);
  }
  for (const auto& [position, stamped, reschedule_index] : unreleased) {
    const Key key{stamped.assigned_frame, position.index};
    const auto* cue = std::get_if<Cue>(&stamped.request.command);
    // A cue that sorts before an executed one has missed its frame and will be rescheduled.
    if (cue != nullptr && key.frame <= horizon && key > last_executed_)
      collect_actions(key, cue->actions);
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
