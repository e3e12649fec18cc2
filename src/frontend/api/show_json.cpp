#include "api/show_json.h"

#include "api/reply_json.h"
#include "api/request_json.h"
#include "api/surface_json.h"
#include "parsing/unicode.h"

namespace cuelock {
namespace {

/// Indexed by Continuation.
constexpr std::array kContinuationNames{"none", "auto_continue", "auto_follow"};
/// Indexed by TimecodeState.
constexpr std::array kTimecodeStateNames{"lost", "stopped", "rolling", "freewheeling"};

boost::json::object encode_cue(const ShowCue& cue, TimecodeRate rate) {
  boost::json::object json{
      {"number", cue.number},
      {"label", cue.label},
      {"pre_wait_frames", cue.pre_wait_frames},
      {"continuation", kContinuationNames.at(static_cast<std::size_t>(cue.continuation))},
      {"post_wait_frames", cue.post_wait_frames},
      {"timecode", nullptr}};
  if (cue.is_disabled) json["disabled"] = true;
  if (cue.timecode_frame) json["timecode"] = format_timecode({rate, *cue.timecode_frame});
  return json;
}

boost::json::object encode_list(const CueList& list) {
  boost::json::object json{
      {"name", list.name}, {"timecode_source", nullptr}, {"timecode_rate", nullptr}};
  if (!list.timecode_source.empty()) {
    json["timecode_source"] = list.timecode_source;
    json["timecode_rate"] = get_rate_name(list.timecode_rate);
  }
  auto& cues = json["cues"].emplace_array();
  for (const auto& cue : list.cues) cues.emplace_back(encode_cue(cue, list.timecode_rate));
  return json;
}

boost::json::object encode_list_status(const CueList& list, const ListStatus& status) {
  boost::json::object json{{"name", list.name},
                           {"cue_count", list.cues.size()},
                           {"playhead_index", status.playhead_index},
                           {"next_cue", nullptr},
                           {"chasing", status.chasing},
                           {"rate_mismatch", status.rate_mismatch}};
  if (status.playhead_index < list.cues.size()) {
    const auto& cue = list.cues[status.playhead_index];
    json["next_cue"] = {{"number", cue.number}, {"label", cue.label}};
  }
  return json;
}

boost::json::object encode_timecode_status(const TimecodeStatus& status, const Rig& rig) {
  return {{"source", status.source},
          {"state", kTimecodeStateNames.at(static_cast<std::size_t>(status.state))},
          {"position", format_timecode(status.timecode)},
          {"rate", get_rate_name(status.timecode.rate)},
          {"voter", rig.get_node_name(status.voter)},
          {"rank", status.rank}};
}

}  // namespace

boost::json::object encode_show(const Show& show, const Rig& rig) {
  boost::json::object json{{"name", show.name}};
  auto& groups = json["surface_groups"].emplace_array();
  for (const auto& [name, surfaces, surface_names] : show.surface_groups) {
    groups.push_back({{"name", name}, {"surfaces", encode_surfaces(surfaces.to_vector(), rig)}});
  }
  auto& console_groups = json["console_groups"].emplace_array();
  for (const auto& [name, consoles] : show.console_groups) {
    console_groups.push_back(
        {{"name", name}, {"consoles", boost::json::array(consoles.begin(), consoles.end())}});
  }
  auto& lists = json["lists"].emplace_array();
  for (const auto& list : show.lists) lists.emplace_back(encode_list(list));
  return json;
}

void add_show_status(const ShowStatus& status, const Rig& rig, boost::json::object& json) {
  boost::json::array lists;
  for (const auto& list : status.show->lists) {
    lists.emplace_back(encode_list_status(list, status.lists.at(lists.size())));
  }
  json["show"] = {
      {"name", status.show->name}, {"log_index", status.show_index.value}, {"lists", lists}};
  json["paused"] = status.paused;
  json["panicked"] = status.is_panicked;
  json["chase_armed"] = status.chase_armed;
  auto levels = encode_actions({status.levels}, rig);
  for (auto& level : levels) level.as_object().erase("type");
  json["levels"] = std::move(levels);
  json["performance"] = {{"number", status.performance.number},
                         {"name", remove_invalid_utf8(status.performance.name)},
                         {"running", status.performance.running},
                         {"start_frame", status.performance.start_frame.value}};
  auto& sources = json["timecode"].emplace_array();
  for (const auto& source : status.timecode_sources) {
    sources.emplace_back(encode_timecode_status(source, rig));
  }
  auto& refused_go = json["refused_go"];
  if (status.refused_go) refused_go = encode_decision(*status.refused_go, rig);
}

}  // namespace cuelock
