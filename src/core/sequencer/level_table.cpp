#include "sequencer/level_table.h"

namespace cuelock {
namespace {

std::size_t get_fader_index(SurfaceId surface, std::size_t layer) {
  return (surface.value * kFaderCount) + layer;
}

}  // namespace

void LevelTable::set_level(const Action& action, ShowTime time) {
  action.surfaces.visit_members([&](SurfaceId surface) {
    auto& fader = faders_.at(get_fader_index(surface, action.layer));
    fader = {action.opacity, std::max(fader.time, time)};
  });
}

SurfaceSet LevelTable::find_superseded(const Action& move, ShowTime time) const {
  SurfaceSet superseded;
  move.surfaces.visit_members([&](SurfaceId surface) {
    if (faders_.at(get_fader_index(surface, move.layer)).time >= time) superseded.insert(surface);
  });
  return superseded;
}

ShowTime LevelTable::get_last_time(const Action& move) const {
  auto time = ShowTime::min();
  move.surfaces.visit_members([&](SurfaceId surface) {
    time = std::max(time, faders_.at(get_fader_index(surface, move.layer)).time);
  });
  return time;
}

std::vector<Action> LevelTable::list_reduced_levels() const {
  std::map<std::pair<std::size_t, std::int64_t>, SurfaceSet> groups;
  for (std::size_t index = 0; index < faders_.size(); ++index) {
    if (faders_[index].level < kFullOpacity)
      groups[{index % kFaderCount, faders_[index].level}].insert(SurfaceId(index / kFaderCount));
  }
  std::vector<Action> actions;
  actions.reserve(groups.size());
  for (const auto& [key, surfaces] : groups) {
    actions.push_back({.type = ActionType::kLevel,
                       .surfaces = surfaces,
                       .layer = key.first,
                       .opacity = key.second});
  }
  return actions;
}

std::vector<Action> list_level_actions(const StampedRequest& stamped) {
  std::vector<Action> levels;
  const auto add_levels = [&](const std::vector<Action>& actions) {
    levels.reserve(levels.size() + std::ranges::count(actions, ActionType::kLevel, &Action::type));
    std::ranges::copy_if(actions, std::back_inserter(levels),
                         [](const Action& action) { return action.type == ActionType::kLevel; });
  };
  if (const auto* cue = std::get_if<Cue>(&stamped.request.command)) add_levels(cue->actions);
  if (!stamped.resolution) return levels;
  for (const auto& operation : stamped.resolution->operations) {
    // The cues of a list have no levels.
    if (operation.verb == TransportVerb::kActions) add_levels(operation.steps.at(0).actions);
    for (std::size_t layer = 0; operation.resets_controls && layer < kFaderCount; ++layer) {
      levels.push_back({.type = ActionType::kLevel,
                        .surfaces = stamped.resolution->surfaces,
                        .layer = layer,
                        .opacity = kFullOpacity});
    }
  }
  return levels;
}

void LevelSchedule::Change::apply_to(LevelTable& table) const {
  for (const auto& [action, time] : levels) table.set_level(action, time);
}

LevelSchedule::Change LevelSchedule::make_change(const StampedRequest& stamped) const {
  Change change{.is_immediate = stamped.request.is_immediate()};
  const auto* cue = std::get_if<Cue>(&stamped.request.command);
  const auto start_time = frame_rate_.get_frame_start(stamped.assigned_frame);
  const auto actions = list_level_actions(stamped);
  change.levels.reserve(actions.size());
  for (const auto& action : actions) {
    auto time = change.is_immediate ? stamped.level_time : start_time;
    if (cue != nullptr && !cue->move_times.empty()) time = cue->move_times.at(change.levels.size());
    // The limit keeps a voter with a wrong clock from blocking later moves.
    change.levels.emplace_back(action, std::min(time, start_time));
  }
  return change;
}

void LevelSchedule::add_request(LogIndex index, const StampedRequest& stamped) {
  const CueKey key{stamped.assigned_frame, index};
  changes_.erase({stamped.target_frame, stamped.target_index});
  if (has_verb(stamped.request, is_panic))
    changes_.erase(changes_.upper_bound(key), changes_.end());
  auto change = make_change(stamped);
  if (change.levels.empty()) return;
  if (change.is_immediate) last_immediate_frame_ = key.frame;
  changes_.emplace(key, std::move(change));
}

void LevelSchedule::settle_changes(ShowFrame frame) {
  for (; !changes_.empty() && changes_.begin()->first.frame <= frame;
       changes_.erase(changes_.begin()))
    changes_.begin()->second.apply_to(table_);
}

LevelTable LevelSchedule::compute_table(ShowFrame frame) const {
  auto table = table_;
  for (const auto& [key, change] : changes_) {
    if (key.frame > std::max(frame, last_immediate_frame_)) break;
    if (change.is_immediate || key.frame <= frame) change.apply_to(table);
  }
  return table;
}

void LevelSchedule::preview_request(const StampedRequest& stamped, LevelTable& table) const {
  make_change(stamped).apply_to(table);
}

}  // namespace cuelock
