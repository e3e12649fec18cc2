#include "msc/msc_translator.h"

namespace cuelock {
namespace {

Result<> check_recipient(const MscMessage& message, const MscInputConfig& input) {
  constexpr int kFirstGroupDeviceId = 0x70;
  if (message.device_id != kMscAll && message.device_id != input.device_id &&
      message.device_id - kFirstGroupDeviceId + 1 != input.group_id) {
    return make_error("the message is for device {}, and device_id is {}", message.device_id,
                      input.device_id);
  }
  // The upper four bits are the category. Lighting consoles can send only their own.
  constexpr std::array kLightingVideoAndProjection{0x0, 0x3, 0x4};
  const int format = message.command_format;
  if (format == kMscAll ||
      (format != 0 && std::ranges::count(kLightingVideoAndProjection, format / 16) > 0))
    return {};
  return make_error("command format {:02X} is not lighting, video or projection", format);
}

Result<ConsoleCommand> translate_cue_command(TransportVerb verb, std::string_view data,
                                             MscProfile profile, const Show& show) {
  auto cue = decode_msc_cue(data);
  if (!cue) return tl::unexpected(cue.error());
  if (profile == MscProfile::kGrandMa) {
    // Cue 0.000 denotes no cue, and the list is "executor.page".
    if (normalize_cue_number(cue->number) == "0") cue->number.clear();
    if (!cue->path.empty()) cue->list = fmt::format("{}.{}", cue->list, cue->path);
    if (cue->list.ends_with(".1") && std::ranges::count(show.lists, cue->list, &CueList::name) == 0)
      cue->list.resize(cue->list.size() - 2);
  }
  if (verb == TransportVerb::kSetPlayhead || verb == TransportVerb::kStopCue) {
    if (cue->number.empty()) return make_error("{} needs a cue number", get_verb_name(verb));
  }
  const auto operation = find_console_operation(show, verb, cue->list, cue->number);
  if (!operation)
    return make_error("the show has no cue \"{}\" in list \"{}\"", cue->number, cue->list);
  return ConsoleCommand{{uses_list(verb) ? *operation : TransportOperation{verb}}};
}

Result<ConsoleCommand> translate_set(std::string_view data, const MscInputConfig& input,
                                     const NameIndex& names) {
  constexpr int kFullScale = 0x3fff;
  if (data.size() < 4) return make_error("SET has {} data bytes; it needs 4", data.size());
  const int control_number = data[0] + (data[1] * 128);
  const int value = data[2] + (data[3] * 128);
  TransportOperation operation{TransportVerb::kActions};
  std::vector<GroupReference> references;
  for (const auto& fader : input.faders) {
    if (fader.control_number != control_number) continue;
    const auto surfaces = names.find_surfaces(fader.surfaces);
    if (!surfaces)
      return make_error("a fader names \"{}\", which is not a surface or group", fader.surfaces);
    if (names.is_show_group(fader.surfaces))
      references.push_back({operation.actions.size(), {fader.surfaces}});
    operation.actions.push_back({.type = ActionType::kLevel,
                                 .surfaces = *surfaces,
                                 .layer = fader.layer,
                                 .opacity = value * kFullOpacity / kFullScale});
  }
  // grandMA reports every fader that moves.
  return operation.actions.empty() ? ConsoleCommand() : ConsoleCommand{{operation}, {}, references};
}

}  // namespace

Result<ConsoleCommand> translate_msc_message(const MscMessage& message, const MscInputConfig& input,
                                             MscProfile profile, const Show& show,
                                             const NameIndex& names) {
  constexpr std::size_t kFadeTimeBytes = 5;
  if (const auto result = check_recipient(message, input); !result)
    return tl::unexpected(result.error());
  const auto translate_verb = [&](TransportVerb verb, std::string_view cue_data) {
    return translate_cue_command(verb, cue_data, profile, show);
  };
  const auto& data = message.data;
  switch (message.command) {
    case MscCommand::kGo:
      return translate_verb(TransportVerb::kGo, data);
    case MscCommand::kTimedGo:
      if (data.size() < kFadeTimeBytes) return make_error("TIMED_GO ends inside its fade time");
      return translate_verb(TransportVerb::kGo, data.substr(kFadeTimeBytes));
    case MscCommand::kStop:
      return translate_verb(TransportVerb::kPause, data);
    case MscCommand::kResume:
      return translate_verb(TransportVerb::kResume, data);
    case MscCommand::kLoad:
      return translate_verb(TransportVerb::kSetPlayhead, data);
    case MscCommand::kSet:
      return translate_set(data, input, names);
    case MscCommand::kAllOff:
      return ConsoleCommand{.muted = true};
    case MscCommand::kRestore:
      return ConsoleCommand{.muted = false};
    case MscCommand::kReset:
      if (profile == MscProfile::kStandard) return ConsoleCommand{make_reset_operations(show)};
      [[fallthrough]];  // grandMA sends this code when an executor is switched off.
    case MscCommand::kGoOff:
      return translate_verb(TransportVerb::kStopCue, data);
    // The data of these two is only a list.
    case MscCommand::kStandbyPlus:
      return translate_verb(TransportVerb::kNextPlayhead, '\0' + data);
    case MscCommand::kStandbyMinus:
      return translate_verb(TransportVerb::kPreviousPlayhead, '\0' + data);
  }
  return make_error("command {:02X} is not supported", static_cast<int>(message.command));
}

}  // namespace cuelock
