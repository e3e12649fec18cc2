#include "osc/osc_command_reader.h"

#include "osc/osc_pattern.h"
#include "showfile/action_fields.h"

namespace cuelock {
namespace {

using enum TransportVerb;
using Operations = std::vector<TransportOperation>;

constexpr auto kUnknownAddress = "the address is unknown";
constexpr auto kUnknownSurface = "no surface or group matches";

struct VerbPath {
  std::string_view path;
  TransportVerb verb;
};

constexpr auto kShowVerbs = std::to_array<VerbPath>({{"/panic", kPanic},
                                                     {"/stop", kStop},
                                                     {"/hardStop", kStop},
                                                     {"/pause", kPause},
                                                     {"/resume", kResume},
                                                     {"/chase/arm", kArmChase},
                                                     {"/chase/disarm", kDisarmChase}});
constexpr auto kListVerbs = std::to_array<VerbPath>({{"/back", kBack},
                                                     {"/playhead/next", kNextPlayhead},
                                                     {"/playhead/previous", kPreviousPlayhead},
                                                     {"/playhead/top", kSetPlayhead}});
/// A cue number follows these.
constexpr auto kTargetVerbs =
    std::to_array<VerbPath>({{"/go", kGo}, {"/goto", kGoto}, {"/playhead", kSetPlayhead}});
/// These follow a cue number.
constexpr auto kCueVerbs = std::to_array<VerbPath>({{"/go", kGo},
                                                    {"/start", kStart},
                                                    {"/goto", kGoto},
                                                    {"/stop", kStopCue},
                                                    {"/hardStop", kStopCue},
                                                    {"/panic", kStopCue}});

/// A float gives its own shortest form: "5.1", and not "5.099999904632568".
std::string format_cue_number(double number) {
  const auto narrowed = static_cast<float>(number);
  return narrowed == number ? fmt::format("{}", narrowed) : fmt::format("{}", number);
}

struct CommandReader {
  ConsoleCommand read_command() {
    if (reader.take_path("/eos")) return {read_eos_event()};
    ConsoleCommand command;
    if (reader.take_path("/mute")) {
      command.muted = true;
    } else if (reader.take_path("/restore")) {
      command.muted = false;
    } else {
      command.operations = read_operations();
      command.group_references = std::move(group_references);
    }
    if (!reader.is_at_address_end()) reader.record_error(kUnknownAddress);
    return reader.take_button_release() ? ConsoleCommand() : command;
  }

  Operations read_eos_event() {
    if (!reader.take_path("/out/event/cue")) return {};
    const auto list_number = reader.take_segment();
    const auto cue_number = normalize_cue_number(reader.take_segment());
    if (cue_number.empty() || !reader.take_path("/fire") || !reader.is_at_address_end()) return {};
    const auto operation = find_console_operation(show, kGo, list_number, cue_number);
    return operation ? Operations{*operation} : Operations();
  }

  Operations read_operations() {
    if (const auto verb = take_verb(kShowVerbs)) return {{*verb}};
    if (reader.take_path("/panicInTime")) {
      // No argument may prevent a panic: a time out of range is clamped, and a missing one is a
      // cut.
      const auto seconds = reader.take_number().value_or(0);
      const auto frames =
          seconds * 1s / std::chrono::duration<double>(names.get_rig().frame_rate.get_period());
      return {{.verb = kPanic,
               .duration_frames =
                   frames > 0 ? std::llround(std::min<double>(frames, kMaxPanicFrames)) : 0}};
    }
    if (reader.take_path("/master"))
      return {{.verb = kActions, .actions = {read_master(names.get_rig().get_all_surfaces())}}};
    if (reader.take_path("/reset")) return make_reset_operations(show);
    if (reader.take_path("/surface")) return {{.verb = kActions, .actions = read_actions()}};

    const std::string list(reader.take_path("/list") ? reader.take_segment() : "");
    if (const auto verb = take_verb(kListVerbs)) return {{*verb, list}};
    if (const auto verb = take_verb(kTargetVerbs)) return read_target(*verb, list);
    if (reader.take_path("/cue")) return read_cue_operations(list);
    reader.record_error(kUnknownAddress);
    return {};
  }

  /// The cue number is the next segment or the first argument.
  Operations read_target(TransportVerb verb, const std::string& list) {
    std::string cue_number(reader.take_segment());
    if (const auto text = cue_number.empty() ? reader.take_string() : std::nullopt) {
      cue_number = normalize_cue_number(*text);
      // An empty variable in a button's template must not fire whichever cue is next.
      if (cue_number.empty()) reader.record_error("the cue number is an empty string");
    } else if (cue_number.empty()) {
      const auto number = reader.take_number();
      if (number == 0.0) return {};
      if (verb == kGo) {
        // A button sends 1, so firing the cue with that number would be as wrong as ignoring a 53.
        if (number.value_or(1) != 1)
          reader.record_error("a cue number must be a string, or part of the address");
      } else if (number) {
        cue_number = format_cue_number(*number);
      } else {
        reader.record_error("it needs a cue number");
      }
    }
    return expand_cue_pattern({verb, list, normalize_cue_number(cue_number)});
  }

  Operations read_cue_operations(const std::string& list) {
    const auto cue_number = normalize_cue_number(reader.take_segment());
    if (cue_number.empty()) reader.record_error("it needs a cue number");
    // Players load media by themselves.
    if (reader.take_path("/load")) return {};
    if (const auto verb = take_verb(kCueVerbs))
      return expand_cue_pattern({*verb, list, cue_number});
    reader.record_error(kUnknownAddress);
    return {};
  }

  Operations expand_cue_pattern(const TransportOperation& pattern) {
    if (!is_osc_pattern(pattern.cue_number)) return {pattern};
    if (pattern.verb != kStart && pattern.verb != kStopCue)
      reader.record_error("only start and stop take a pattern as the cue number");
    Operations operations;
    for (const auto& list : show.lists) {
      if (!pattern.list.empty() && list.name != pattern.list) continue;
      for (const auto& cue : list.cues) {
        if (reader.get_error()) return {};
        if (match_name(pattern.cue_number, cue.number))
          operations.push_back({pattern.verb, list.name, cue.number});
      }
    }
    if (operations.empty()) reader.record_error("no cue matches the pattern");
    return operations;
  }

  std::vector<Action> read_actions() {
    const auto surface_name = reader.take_segment();
    const auto surfaces = match_surfaces(surface_name);
    if (reader.take_path("/master")) {
      if (names.is_show_group(surface_name))
        group_references.push_back({0, {std::string(surface_name)}});
      return {read_master(surfaces)};
    }
    const auto layer_pattern = reader.take_path("/layer") ? reader.take_segment() : "";
    auto action = read_action();
    action.surfaces = surfaces;
    std::vector<Action> actions;
    for (; action.layer < kLayerCount; ++action.layer) {
      if (!match_name(layer_pattern, std::to_string(action.layer))) continue;
      if (names.is_show_group(surface_name))
        group_references.push_back({actions.size(), {std::string(surface_name)}});
      actions.push_back(action);
    }
    if (actions.empty())
      reader.record_error(fmt::format("it needs a layer from 0 to {}", kLayerCount - 1));
    return actions;
  }

  Action read_master(const SurfaceSet& surfaces) {
    return {.type = ActionType::kLevel,
            .surfaces = surfaces,
            .layer = kMasterLayer,
            .opacity = read_opacity("level")};
  }

  SurfaceSet match_surfaces(std::string_view pattern) {
    if (const auto surfaces = names.find_surfaces(pattern)) return *surfaces;
    SurfaceSet surfaces;
    for (SurfaceId id; id.value < names.get_rig().surfaces.size(); ++id) {
      const Surface& surface = names.get_rig().surfaces[id.value];
      if (surface.state != SurfaceState::kPending && match_name(pattern, surface.name))
        surfaces.insert(id);
    }
    if (surfaces.empty()) reader.record_error(fmt::format("{} \"{}\"", kUnknownSurface, pattern));
    return surfaces;
  }

  /// Leaves the surfaces and the layer unset.
  Action read_action() {
    const auto name = reader.take_segment();
    if (name == "level") return {.type = ActionType::kLevel, .opacity = read_opacity("level")};
    if (name == "stop") return {ActionType::kStop};
    if (name == "pause") return {ActionType::kPause};
    if (name == "resume") return {ActionType::kResume};
    if (name == "seek") {
      return {.type = ActionType::kSeek,
              .position_frames = reader.require_integer("position_frames", kMaxFrameCount)};
    }
    if (name == "fade") {
      return {.type = ActionType::kFade,
              .opacity = read_opacity("opacity"),
              .duration_frames = reader.require_integer("duration_frames", kMaxFrameCount)};
    }
    if (name == "fadeOut") {
      return {.type = ActionType::kStop,
              .duration_frames = reader.require_integer("duration_frames", kMaxFrameCount)};
    }
    const bool is_crossfade = name == "crossfade" || name == "crossfadeLoop";
    if (name != "play" && name != "loop" && !is_crossfade) reader.record_error(kUnknownAddress);
    const auto asset_name = reader.take_string().value_or("");
    const auto asset = names.find_asset(asset_name);
    if (!asset)
      reader.record_error(
          fmt::format("\"{}\" is not an asset", asset_name.substr(0, kMaxIdentifierBytes)));
    return {.type = ActionType::kPlay,
            .asset = asset.value_or(AssetId()),
            .loop = name == "loop" || name == "crossfadeLoop",
            .duration_frames =
                is_crossfade ? reader.require_integer("duration_frames", kMaxFrameCount) : 0};
  }

  std::int64_t read_opacity(std::string_view name) {
    return quantize_opacity(reader.require_number(name, 1));
  }

  std::optional<TransportVerb> take_verb(std::span<const VerbPath> verbs) {
    for (const auto& [path, verb] : verbs) {
      if (reader.take_path(path)) return verb;
    }
    return std::nullopt;
  }

  bool match_name(std::string_view pattern, std::string_view name) {
    constexpr std::int64_t kMatchCost = 16;
    if (!is_osc_pattern(pattern)) return pattern == name;
    const bool is_match = work_budget >= 0 && match_osc_pattern(pattern, name);
    work_budget -= std::ssize(pattern) + (is_match ? kMatchCost : 0);
    if (work_budget < 0) reader.record_error("the patterns of this packet cover too many names");
    return is_match;
  }

  OscMessageReader& reader;
  const Show& show;
  const NameIndex& names;
  std::int64_t& work_budget;
  std::vector<GroupReference> group_references;
};

}  // namespace

bool is_unknown_surface(const Error& error) {
  return error.message.find(kUnknownSurface) != std::string::npos;
}

ConsoleCommand read_osc_command(OscMessageReader& reader, const Show& show, const NameIndex& names,
                                std::int64_t& work_budget) {
  return CommandReader{reader, show, names, work_budget}.read_command();
}

}  // namespace cuelock
