#include "api/show_alarms.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/reply_json.h"
#include "api/surface_json.h"

namespace cuelock {
namespace {

bool share_console_group(const Show& show, const std::string& first, const std::string& second) {
  return std::ranges::any_of(show.console_groups, [&](const ConsoleGroup& group) {
    const auto is_member = [&](const std::string& console) {
      // An input without a console takes the name of each sender, which may be in the group.
      return console.empty() || std::ranges::count(group.consoles, console) > 0;
    };
    return is_member(first) && is_member(second);
  });
}

}  // namespace

InputMismatches find_input_mismatches(const Show& show, const ControlConfig& control) {
  InputMismatches mismatches;
  for (std::size_t index = 0; index < show.lists.size(); ++index) {
    const auto& source = show.lists[index].timecode_source;
    // The chase ignores letter case too.
    const auto reads_source = [&](const TimecodeReaderConfig& reader) {
      return boost::iequals(reader.source, source);
    };
    if (!source.empty() && std::ranges::none_of(control.timecode_readers, reads_source))
      mismatches.lists_without_reader.push_back(index);
  }
  for (const auto& first : control.msc_inputs) {
    const auto repeats_first = [&](const MscInputConfig& second) {
      return &second != &first && first.endpoint.port == second.endpoint.port &&
             first.endpoint.broadcast_address == second.endpoint.broadcast_address &&
             first.device_id == second.device_id &&
             !share_console_group(show, first.console, second.console);
    };
    if (first.endpoint.broadcast_address && !first.console.empty() &&
        std::ranges::any_of(control.msc_inputs, repeats_first))
      mismatches.ungrouped_consoles.push_back(first.console);
  }
  return mismatches;
}

std::vector<Alarm> list_input_alarms(const Show& show, const InputMismatches& mismatches) {
  std::vector<Alarm> alarms;
  std::vector<std::string> sources;
  for (const auto index : mismatches.lists_without_reader) {
    const auto& list = show.lists.at(index);
    sources.push_back(fmt::format("{:?} (list {})", list.timecode_source, list.name));
  }
  if (!sources.empty()) {
    alarms.push_back(
        {"timecode_reader_missing",
         fmt::format("No voter reads the timecode source {}, so those timecode cues never fire. "
                     "Add a reader to control.timecode in cluster.toml, or correct timecode_source "
                     "in the show.",
                     fmt::join(sources, ", "))});
  }
  if (!mismatches.ungrouped_consoles.empty()) {
    alarms.push_back(
        {"consoles_not_grouped",
         fmt::format(
             "Several voters receive the MSC broadcast of the consoles {}, so each GO fires "
             "more than once. Put them in one console group of the show.",
             fmt::join(mismatches.ungrouped_consoles, ", "))});
  }
  return alarms;
}

std::vector<Alarm> list_control_alarms(const ShowStatus& status, const Rig& rig) {
  auto alarms = list_input_alarms(*status.show, status.input_mismatches);
  std::vector<std::string> hidden_layers;
  for (const auto& level : status.levels) {
    if (level.opacity > 0) continue;
    hidden_layers.push_back(fmt::format(
        "{} of {}",
        level.layer == kMasterLayer ? "any layer" : fmt::format("layer {}", level.layer),
        format_surfaces(level.surfaces.to_vector(), rig)));
  }
  if (!hidden_layers.empty()) {
    alarms.push_back(
        {"layer_level_zero",
         fmt::format("A fader is at 0, so nothing is visible on {}. Raise it, or run `cuelock "
                     "performance start`.",
                     fmt::join(hidden_layers, "; "))});
  }
  if (status.paused) {
    alarms.push_back({"show_paused",
                      "The show is paused, so waits, follows and timecode cues do not fire. Run "
                      "`cuelock resume`."});
  }
  std::vector<std::string_view> timecode_lists;
  std::vector<std::string> ambiguous_gos;
  for (std::size_t index = 0; index < status.lists.size(); ++index) {
    const auto& list = status.show->lists.at(index);
    if (!list.timecode_source.empty()) timecode_lists.push_back(list.name);
    if (const auto& number = status.lists[index].ambiguous_cue_number)
      ambiguous_gos.push_back(explain_ambiguous_go(list.name, *number));
  }
  if (!status.chase_armed && !timecode_lists.empty()) {
    alarms.push_back(
        {"chase_disarmed",
         fmt::format("The chase is disarmed, by a panic or an operator, so the timecode cues of {} "
                     "do not fire. Run `cuelock chase arm`.",
                     fmt::join(timecode_lists, ", "))});
  }
  if (const auto& skipped = status.skipped_command) {
    const auto& cue_number = skipped->reply.cue_number;
    alarms.push_back(
        {"console_command_skipped",
         fmt::format("The command {}{}{} of the console {} did not run: its group followed another "
                     "console, which did not send it. Check the outputs and that console's link.",
                     get_verb_name(skipped->verb.value_or(TransportVerb::kActions)),
                     cue_number.empty() ? "" : " ", cue_number, skipped->console)});
  }
  if (!ambiguous_gos.empty())
    alarms.push_back({"go_ambiguous", fmt::to_string(fmt::join(ambiguous_gos, " "))});
  return alarms;
}

}  // namespace cuelock
