#include "model/show.h"

#include <cctype>
#include <unordered_map>
#include <unordered_set>

#include "model/validation.h"

namespace cuelock {
namespace {

/// With three times as many, growing a list stalls the voters past their election timeout.
constexpr std::size_t kMaxCueCount = 100'000;

using NameSet = std::unordered_set<std::string_view>;

Result<> validate_unique_name(std::string_view kind, std::string_view name, NameSet& names,
                              std::size_t max_count) {
  if (!names.insert(name).second) return make_error("{} \"{}\" occurs twice", kind, name);
  if (names.size() > max_count)
    return make_error("{} \"{}\" exceeds the limit of {} {}s", kind, name, max_count, kind);
  return validate_lengths({{kind, name, 1}});
}

Result<> validate_chains(const CueList& list) {
  std::unordered_map<std::int64_t, std::size_t> trigger_costs;
  std::size_t chain_cost = 0;
  for (auto index = list.cues.size(); index-- > 0;) {
    const auto& cue = list.cues[index];
    chain_cost = cue.get_cost() + (cue.continuation == Continuation::kNone ? 0 : chain_cost);
    const auto cost =
        cue.timecode_frame ? trigger_costs[*cue.timecode_frame] += chain_cost : chain_cost;
    if (cost > kMaxChainActionCount) {
      return make_error("cue {}: one GO or timecode starts {} actions; the limit is {}", cue.number,
                        cost, kMaxChainActionCount);
    }
    if (!cue.timecode_frame) continue;
    if (list.timecode_source.empty())
      return make_error("cue {}: it has a timecode, but the list has no timecode source",
                        cue.number);
    if (index > 0 && list.cues[index - 1].continuation != Continuation::kNone) {
      return make_error(
          "cue {}: it has a timecode and cue {} also starts it, so it would fire twice", cue.number,
          list.cues[index - 1].number);
    }
  }
  return {};
}

Result<> validate_list(const CueList& list, const Rig& rig) {
  NameSet numbers(list.cues.size());
  for (const auto& cue : list.cues) {
    if (const auto result = validate_show_cue(cue, rig); !result)
      return make_error("cue {}: {}", cue.number, result.error().message);
    if (!numbers.insert(cue.number).second)
      return make_error("cue {}: the number occurs twice", cue.number);
  }
  return validate_lengths({{"timecode source", list.timecode_source}}).and_then([&] {
    return validate_chains(list);
  });
}

Result<> validate_groups(const Show& show, const Rig& rig) {
  NameSet names;
  std::int64_t name_byte_count = 0;
  for (const auto& [name, surfaces, surface_names] : show.surface_groups) {
    name_byte_count += surface_names ? std::ssize(*surface_names) : 0;
    if (auto result = validate_unique_name("surface group", name, names, kMaxGroupCount); !result)
      return result;
    if (surfaces.empty() || !(surfaces - rig.get_addressable_surfaces()).empty())
      return make_error("surface group \"{}\" must have one or more surfaces of the rig", name);
  }
  names.clear();
  NameSet consoles;
  for (const auto& group : show.console_groups) {
    if (auto result = validate_unique_name("console group", group.name, names, kMaxGroupCount);
        !result)
      return result;
    for (const auto& console : group.consoles) {
      if (auto result =
              validate_unique_name("grouped console", console, consoles, kMaxGroupedConsoleCount);
          !result)
        return result;
    }
  }
  return validate_ranges(
      {{"the length of the groups' surfaces", name_byte_count, kMaxSurfaceNameBytes}});
}

}  // namespace

std::string normalize_cue_number(std::string_view text) {
  constexpr std::string_view kSpaces = " \t\r\n";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kSpaces)));
  text = text.substr(0, text.find_last_not_of(kSpaces) + 1);
  const auto dot_count = std::ranges::count(text, '.');
  if (text.find_first_not_of("0123456789.") != std::string_view::npos || dot_count > 1 ||
      dot_count == std::ssize(text)) {
    std::string number;
    for (const unsigned char character : text) number += static_cast<char>(std::toupper(character));
    return number;
  }
  auto whole = text.substr(0, text.find('.'));
  auto fraction = text.substr(whole.size());
  whole.remove_prefix(std::min(whole.size(), whole.find_first_not_of('0')));
  fraction = fraction.substr(0, fraction.find_last_not_of("0.") + 1);
  return std::string(whole.empty() ? "0" : whole).append(fraction);
}

Result<> validate_show_cue(const ShowCue& cue, const Rig& rig) {
  if (auto result = validate_lengths(
          {{"number", cue.number, 1, kMaxCueNumberBytes}, {"label", cue.label, 0, kMaxLabelBytes}});
      !result)
    return result;
  const auto& actions = cue.get_authored_actions();
  if (auto result = validate_actions(actions, rig); !result) return result;
  bool has_loop = false;
  bool has_ending_clip = false;
  for (const auto& action : actions) {
    if (action.type == ActionType::kLevel)
      return make_error("actions has a level, which only a fader may set; use a fade");
    if (action.type == ActionType::kPlay) (action.loop ? has_loop : has_ending_clip) = true;
  }
  if (cue.continuation == Continuation::kAutoFollow && has_loop && !has_ending_clip)
    return make_error(
        "auto-follow would never start the next cue, because every clip of this one loops");
  if (!cue.surface_names.empty() && cue.surface_names.size() != actions.size())
    return make_error("surface_names must have one element per action");
  std::int64_t name_byte_count = 0;
  for (const auto& names : cue.surface_names) name_byte_count += std::ssize(names);
  return validate_ranges(
      {{"the length of the actions' surfaces", name_byte_count, kMaxSurfaceNameBytes},
       {"pre_wait", cue.pre_wait_frames, kMaxFrameCount},
       {"post_wait", cue.post_wait_frames, kMaxFrameCount},
       {"timecode", cue.timecode_frame.value_or(0), kMaxFrameCount}});
}

Result<> validate_show(const Show& show, const Rig& rig) {
  NameSet names;
  std::size_t cost = 0;
  std::size_t cue_count = 0;
  for (const auto& list : show.lists) {
    cue_count += list.cues.size();
    if (auto result = validate_unique_name("list", list.name, names, kMaxListCount); !result)
      return result;
    if (const auto result = validate_list(list, rig); !result)
      return make_error("list {}, {}", list.name, result.error().message);
    for (const auto& cue : list.cues) cost += cue.get_cost();
  }
  if (cue_count > kMaxCueCount)
    return make_error("the show has {} cues; the limit is {}", cue_count, kMaxCueCount);
  if (cost > kMaxShowActionCount)
    return make_error("the show has {} actions; the limit is {}", cost, kMaxShowActionCount);
  return validate_lengths({{"name", show.name, 0, kMaxLabelBytes}}).and_then([&] {
    return validate_groups(show, rig);
  });
}

}  // namespace cuelock
