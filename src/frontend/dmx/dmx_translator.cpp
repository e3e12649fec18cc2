#include "dmx/dmx_translator.h"

#include <charconv>

namespace cuelock {
namespace {

enum Channel : std::uint8_t { kLevelCoarse, kClipCoarse = 2, kTransport = 4, kLoop, kCrossfade };

constexpr unsigned kFirstPauseValue = 85;
constexpr unsigned kFirstStopValue = 170;
constexpr unsigned kFirstOnceValue = 128;
constexpr Duration kCrossfadeUnit = 100ms;

bool starts_with_number(std::string_view text, std::uint16_t number) {
  std::uint16_t value = 0;
  return std::from_chars(text.begin(), text.end(), value).ec == std::errc() && value == number;
}

}  // namespace

FixtureState read_fixture(const DmxFixture& fixture, std::string_view channels) {
  const auto read_byte = [&](std::size_t offset) -> unsigned {
    offset += fixture.offset;
    return offset < channels.size() ? static_cast<std::uint8_t>(channels[offset]) : 0;
  };
  const auto read_word = [&](std::size_t offset) {
    return static_cast<std::uint16_t>((read_byte(offset) << 8U) | read_byte(offset + 1));
  };
  FixtureState state{read_word(kLevelCoarse)};
  if (fixture.layer == kMasterLayer) return state;
  if (read_byte(kTransport) < kFirstStopValue) state.clip_number = read_word(kClipCoarse);
  state.is_paused = read_byte(kTransport) >= kFirstPauseValue;
  state.is_looping = read_byte(kLoop) < kFirstOnceValue;
  state.crossfade_duration = read_byte(kCrossfade) * kCrossfadeUnit;
  return state;
}

Result<AssetId> find_clip(std::uint16_t clip_number, const Rig& rig) {
  for (const bool is_prefix : {true, false}) {
    std::optional<AssetId> found;
    for (AssetId id; id.value < rig.assets.size(); ++id) {
      const std::string_view name = rig.assets[id.value].name;
      const auto digits = is_prefix ? name : name.substr(name.find_last_not_of("0123456789") + 1);
      if (rig.assets[id.value].frame_count == 0 || !starts_with_number(digits, clip_number))
        continue;
      if (found) {
        return make_error("clip {} is ambiguous: both {} and {} have that number", clip_number,
                          rig.assets[found->value].name, name);
      }
      found = id;
    }
    if (found) return *found;
  }
  return make_error("no asset's name starts or ends with the clip number {}", clip_number);
}

void DmxTranslator::add_level(const DmxFixture& fixture, std::int64_t level) {
  add_action(fixture, {.type = ActionType::kLevel, .opacity = level});
}

void DmxTranslator::add_clip_change(const DmxFixture& fixture, const FixtureState& previous,
                                    const FixtureState& state) {
  if (state.clip_number == previous.clip_number) {
    if (state.clip_number != 0 && state.is_paused != previous.is_paused)
      add_action(fixture, {state.is_paused ? ActionType::kPause : ActionType::kResume});
    return;
  }
  const Rig& rig = names_.get_rig();
  Action action{.type = ActionType::kStop,
                .duration_frames = rig.frame_rate.count_frames(state.crossfade_duration)};
  if (state.clip_number != 0) {
    if (const auto asset = find_clip(state.clip_number, rig)) {
      action.type = ActionType::kPlay;
      action.asset = *asset;
      action.loop = state.is_looping;
    } else {
      error_ = asset.error();
    }
  }
  add_action(fixture, action);
  if (action.type == ActionType::kPlay && state.is_paused)
    add_action(fixture, {ActionType::kPause});
}

ConsoleCommand DmxTranslator::make_command() const {
  if (actions_.empty()) return {};
  return {.operations = {{.verb = TransportVerb::kActions, .actions = actions_}},
          .group_references = group_references_};
}

void DmxTranslator::add_action(const DmxFixture& fixture, Action action) {
  const auto surfaces = names_.find_surfaces(fixture.surfaces);
  if (!surfaces) {
    error_ = Error{fmt::format("{:?} is not a surface or a group of the show", fixture.surfaces)};
    return;
  }
  if (names_.is_show_group(fixture.surfaces))
    group_references_.push_back({actions_.size(), {fixture.surfaces}});
  action.surfaces = *surfaces;
  action.layer = fixture.layer;
  actions_.push_back(action);
}

}  // namespace cuelock
