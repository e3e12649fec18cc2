#include "osc/osc_feedback.h"

namespace cuelock {
namespace {

void add_list_values(const CueList& list, const ListStatus& status, FeedbackValues& values) {
  const auto add_cue = [&](std::string_view role, std::size_t index) {
    const auto prefix = fmt::format("/cuelock/list/{}/{}", list.name, role);
    const bool exists = index < list.cues.size();
    values[prefix + "/number"] = exists ? list.cues[index].number : "";
    values[prefix + "/label"] = exists ? list.cues[index].label : "";
  };
  add_cue("next", status.playhead_index);
  add_cue("previous", status.playhead_index - 1);  // At the top it wraps to no cue.
}

}  // namespace

FeedbackValues list_feedback_values(const ClusterStatus& status, NodeId voter, const Rig& rig,
                                    const std::optional<Alarm>& asset_alarm) {
  FeedbackValues values;
  const auto add_integer = [&](std::string_view name, std::size_t value) {
    values[fmt::format("/cuelock/{}", name)] = static_cast<std::int32_t>(value);
  };
  const auto alarms = list_alarms(status, voter, rig, asset_alarm);
  add_integer("alarm_count", alarms.size());
  values["/cuelock/alarm"] = std::string(alarms.empty() ? "" : alarms.front().code);
  add_integer("ready", status.ready);
  add_integer("redundant", status.redundant);
  add_integer("muted", status.mute != MuteState::kOff);
  if (!status.show) return values;

  const auto& show = *status.show;
  add_integer("paused", show.paused);
  add_integer("chase_armed", show.chase_armed);
  add_integer("go_refused", show.refused_go.has_value());
  for (std::size_t index = 0; index < show.lists.size(); ++index)
    add_list_values(show.show->lists[index], show.lists[index], values);
  for (const auto& source : show.timecode_sources) {
    add_integer(fmt::format("timecode/{}/rolling", source.source),
                source.state == TimecodeState::kRolling);
    values[fmt::format("/cuelock/timecode/{}/position", source.source)] =
        format_timecode(source.timecode);
  }
  return values;
}

std::vector<OscMessage> FeedbackTracker::select_messages(const FeedbackValues& values) {
  std::erase_if(sent_values_, [&](const auto& sent) {
    const auto current = values.find(sent.first);
    return current == values.end() || *current != sent;
  });
  if (!sent_values_.empty()) {
    const auto repeated_index = static_cast<std::ptrdiff_t>(update_count_++ % sent_values_.size());
    sent_values_.erase(std::next(sent_values_.begin(), repeated_index));
  }
  std::vector<OscMessage> messages;
  for (const auto& [address, value] : values) {
    if (messages.size() == kMaxFeedbackPerUpdate) break;
    if (sent_values_.try_emplace(address, value).second) messages.push_back({address, {value}});
  }
  return messages;
}

}  // namespace cuelock
