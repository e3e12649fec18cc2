#include "cuelist/action_write_table.h"

namespace cuelock {
namespace {

enum Property : std::uint8_t {
  kClip,
  kPosition,
  kPauseState,
  kOpacity,
  kAttenuation,
  kPropertyCount
};

/// The first and the last property that `type` sets.
std::pair<Property, Property> get_property_range(ActionType type) {
  switch (type) {
    case ActionType::kSeek:
      return {kPosition, kPosition};
    case ActionType::kPause:
    case ActionType::kResume:
      return {kPauseState, kPauseState};
    case ActionType::kFade:
      return {kOpacity, kOpacity};
    case ActionType::kLevel:
      return {kAttenuation, kAttenuation};
    case ActionType::kPlay:
    case ActionType::kStop:
      break;
  }
  return {kClip, kOpacity};
}

/// Calls `visit` with the index in the table of each property that `actions` set.
void visit_properties(const std::vector<Action>& actions, const auto& visit) {
  for (const auto& action : actions) {
    const auto range = get_property_range(action.type);
    action.surfaces.visit_members([&](SurfaceId surface) {
      const auto offset = ((surface.value * kFaderCount) + action.layer) * kPropertyCount;
      for (std::size_t property = range.first; property <= range.second; ++property)
        visit(offset + property);
    });
  }
}

}  // namespace

void ActionWriteTable::add_writes(const std::vector<Action>& actions, LogIndex index,
                                  ShowFrame frame) {
  visit_properties(actions, [&](std::size_t offset) {
    if (offset >= writes_.size()) writes_.resize(offset + 1);
    writes_[offset] = {index, std::max(writes_[offset].frame, frame)};
  });
}

void ActionWriteTable::remove_writes(const std::vector<Action>& actions, ShowFrame frame) {
  visit_properties(actions, [&](std::size_t offset) {
    if (offset < writes_.size() && writes_[offset].frame <= frame) writes_[offset] = {};
  });
}

LogIndex ActionWriteTable::find_last_write(const std::vector<Action>& actions,
                                           std::optional<ShowFrame> at_frame) const {
  LogIndex last_index;
  visit_properties(actions, [&](std::size_t offset) {
    if (offset < writes_.size() && writes_[offset].frame >= at_frame)
      last_index = std::max(last_index, writes_[offset].index);
  });
  return last_index;
}

}  // namespace cuelock
