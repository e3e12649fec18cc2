#include "api/request_decoder.h"

#include <fmt/format.h>

#include "showfile/action_fields.h"
#include "showfile/canvas.h"

namespace cuelock {
namespace {

constexpr std::string_view kSurfaceExpectation =
    "a surface of the cluster, a group of the loaded show or \"all\"";

/// Expands the names in the actions of one request, and notes the groups of the show among them.
struct SurfaceResolver {
  /// Returns false if `name` is unknown.
  bool add_name(std::string_view name) {
    const auto surfaces = names.find_surfaces(name);
    if (!surfaces) return false;
    if (names.is_show_group(name)) {
      if (std::ranges::count(current.group_names, name) == 0)
        current.group_names.emplace_back(name);
      group_surfaces = group_surfaces | *surfaces;
    } else {
      current.other_surfaces = current.other_surfaces | *surfaces;
    }
    return true;
  }

  SurfaceSet finish_action() {
    const auto surfaces = std::exchange(group_surfaces, {}) | current.other_surfaces;
    auto finished = std::exchange(current, {current.action_index + 1});
    std::ranges::sort(finished.group_names);
    if (!finished.group_names.empty()) references.push_back(std::move(finished));
    return surfaces;
  }

  const NameIndex& names;
  GroupReference current;
  SurfaceSet group_surfaces;
  std::vector<GroupReference> references;
};

SurfaceSet read_surfaces(FieldReader& reader, SurfaceResolver& resolver) {
  const auto& names = resolver.names;
  const auto json = reader.read_required<JsonElement>("surfaces");
  if (!json) return {};
  if (!json->is_array()) {
    if (json->is_string() && resolver.add_name(*json)) return resolver.finish_action();
    reader.reject_value("surfaces", *json,
                        fmt::format("an array of names, {}", kSurfaceExpectation));
    return {};
  }
  const auto& rig_surfaces = names.get_rig().surfaces;
  auto& surfaces = resolver.current.other_surfaces;
  // Long lists are usually in the order of the rig, and a comparison is cheaper than a lookup.
  SurfaceId successor;
  for (std::size_t index = 0; const JsonElement element : simdjson::dom::array(*json)) {
    const auto name = element.is_string() ? std::string_view(element) : std::string_view();
    if (successor.value < rig_surfaces.size() && rig_surfaces[successor.value].name == name) {
      surfaces.insert(std::exchange(successor, successor + 1));
    } else if (const auto surface = names.find_surface(name)) {
      surfaces.insert(*surface);
      successor = *surface + 1;
    } else if (!resolver.add_name(name)) {
      reader.reject_value(fmt::format("surfaces[{}]", index), element, kSurfaceExpectation);
      break;
    }
    ++index;
  }
  return resolver.finish_action();
}

std::int64_t read_opacity(FieldReader& reader, std::string_view key) {
  const auto opacity = reader.read_required<double>(key).value_or(0);
  if (opacity >= 0 && opacity <= 1) return quantize_opacity(opacity);
  reader.reject_field(key, "from 0 to 1");
  return 0;
}

std::size_t read_layer(FieldReader& reader, ActionType type) {
  if (type == ActionType::kLevel) {
    const auto json = reader.read_optional<JsonElement>("layer");
    if (json && json->is_string() && std::string_view(*json) == kMasterName) return kMasterLayer;
  }
  const auto layer = static_cast<std::size_t>(reader.read_integer("layer"));
  if (layer == kMasterLayer && type == ActionType::kLevel)
    reader.reject_field("layer",
                        fmt::format("from 0 to {}, or {:?}", kLayerCount - 1, kMasterName));
  return layer;
}

Region read_region(FieldReader& reader) {
  const auto array = reader.read_optional<simdjson::dom::array>("region");
  if (!array) return {};
  std::vector<double> edges;
  for (const JsonElement edge : *array) edges.push_back(edge.is_number() ? double(edge) : -1);
  const auto region = decode_region(edges);
  if (!region) reader.reject_field("region", kRegionExpectation);
  return region.value_or(Region());
}

/// Empty unless `json` is an array of equally long rows, with each surface at most once.
Canvas decode_canvas(simdjson::dom::array json, const NameIndex& names) {
  std::vector<SurfaceId> surfaces;
  SurfaceSet used_surfaces;
  std::size_t column_count = 0;
  for (const JsonElement element : json) {
    simdjson::dom::array row;
    if (element.get(row) != simdjson::SUCCESS || row.size() == 0 ||
        (column_count != 0 && row.size() != column_count))
      return {};
    column_count = row.size();
    for (const JsonElement name : row) {
      const auto surface = name.is_string() ? names.find_surface(name) : std::nullopt;
      if (!surface || used_surfaces.contains(*surface)) return {};
      used_surfaces.insert(surfaces.emplace_back(*surface));
    }
  }
  return surfaces.empty() ? Canvas()
                          : make_grid_canvas(surfaces, static_cast<std::int64_t>(column_count));
}

Action read_action(FieldReader& reader, ActionType type, const SurfaceSet& surfaces,
                   const NameIndex& names) {
  Action action{.type = type, .surfaces = surfaces, .layer = read_layer(reader, type)};
  if (type == ActionType::kPlay) {
    const auto asset = names.find_asset(reader.read_string("asset"));
    if (!asset) reader.reject_field("asset", "an asset in the media manifest");
    action.asset = asset.value_or(AssetId());
    action.loop = reader.read_optional<bool>("loop").value_or(false);
    action.position_frames = reader.read_optional<std::int64_t>("position_frames").value_or(0);
  } else if (type == ActionType::kSeek) {
    action.position_frames = reader.read_integer("position_frames");
  } else if (type == ActionType::kFade) {
    action.opacity = read_opacity(reader, "opacity");
    action.duration_frames = reader.read_integer("duration_frames");
  } else if (type == ActionType::kLevel) {
    action.opacity = read_opacity(reader, "level");
  }
  if (action.replaces_clip())
    action.duration_frames = reader.read_optional<std::int64_t>("duration_frames").value_or(0);
  return action;
}

std::vector<Action> read_actions(FieldReader& reader, SurfaceResolver& resolver) {
  std::vector<Action> actions;
  reader.visit_objects("actions", [&](FieldReader& fields) {
    const auto& names = resolver.names;
    const auto type = ActionType(fields.read_choice("type", kActionNames));
    const auto rows = type == ActionType::kPlay
                          ? fields.read_optional<simdjson::dom::array>("canvas")
                          : std::nullopt;
    if (!rows) {
      actions.push_back(read_action(fields, type, read_surfaces(fields, resolver), names));
      if (type == ActionType::kPlay) actions.back().region = read_region(fields);
      return;
    }
    const auto canvas = decode_canvas(*rows, names);
    if (canvas.empty())
      fields.reject_field("canvas", "equally long rows of surface names, with no name twice");
    append_canvas_plays(read_action(fields, type, {}, names), canvas, actions);
    resolver.current.action_index += canvas.size();
  });
  return actions;
}

std::string read_cue_number(FieldReader& reader, TransportVerb verb,
                            std::string_view key = "cue_number") {
  const bool is_optional = verb == TransportVerb::kGo || verb == TransportVerb::kSetPlayhead;
  const auto json =
      is_optional ? reader.read_optional<JsonElement>(key) : reader.read_required<JsonElement>(key);
  if (!json) return {};
  std::string number;
  if (json->is_string()) number = normalize_cue_number(*json);
  if (json->is_number()) number = normalize_cue_number(fmt::to_string(double(*json)));
  // An empty variable in a button's template must not fire whichever cue is next.
  if (number.empty()) reader.reject_value(key, *json, "a number or a non-empty string");
  return number;
}

TransportOperation read_operation(FieldReader& reader, TransportVerb verb,
                                  SurfaceResolver& resolver) {
  using enum TransportVerb;
  TransportOperation operation{verb};
  if (uses_list(verb)) {
    operation.list = reader.read_optional<std::string_view>("list").value_or("");
    if (verb != kBack && verb != kNextPlayhead && verb != kPreviousPlayhead) {
      operation.cue_number = read_cue_number(reader, verb);
    }
  } else if (verb == kActions) {
    operation.actions = read_actions(reader, resolver);
  } else if (verb == kPanic) {
    operation.duration_frames = reader.read_optional<std::int64_t>("duration_frames").value_or(0);
  } else if (verb == kStartPerformance) {
    operation.performance_name = reader.read_optional<std::string_view>("name").value_or("");
  }
  return operation;
}

TransportCommand read_operations(FieldReader& reader, SurfaceResolver& resolver) {
  std::array<std::string_view, static_cast<std::size_t>(TransportVerb::kAnchor)> verb_names;
  for (std::size_t index = 0; index < verb_names.size(); ++index) {
    verb_names.at(index) = get_verb_name(TransportVerb(index));
  }
  TransportCommand command;
  reader.visit_objects("operations", [&](FieldReader& fields) {
    const auto verb = TransportVerb(fields.read_choice("verb", verb_names));
    command.operations.push_back(read_operation(fields, verb, resolver));
  });
  return command;
}

ServiceChange read_service_change(FieldReader& reader, const NameIndex& names) {
  const auto surface = names.find_surface(reader.read_string("surface"));
  if (!surface) reader.reject_field("surface", "a surface of the cluster");
  return {surface.value_or(SurfaceId()), reader.read_required<bool>("in_service").value_or(false)};
}

RigChange read_rig_change(FieldReader& reader) {
  RigChange change{reader.read_required<std::int64_t>("rig_revision").value_or(0)};
  // One character per surface, because the voter may not know their names yet.
  const auto flags = reader.read_string("present_surfaces");
  if (flags.size() > kMaxSurfaceCount || flags.find_first_not_of("01") != std::string_view::npos) {
    reader.reject_field("present_surfaces", "a string with a 0 or a 1 for each surface");
    return change;
  }
  for (const char flag : flags) {
    if (flag == '0') change.absent_surfaces.insert(SurfaceId(change.surface_count));
    ++change.surface_count;
  }
  change.description = reader.read_optional<std::string_view>("description").value_or("");
  change.required_surface_count =
      reader.read_optional<std::int64_t>("required_surface_count").value_or(0);
  return change;
}

MediaSwitch read_media_switch(FieldReader& reader, const NameIndex& names) {
  const auto version = parse_media_version(reader.read_string("media_version"));
  if (!version) reader.reject_field("media_version", "a string of 16 hexadecimal digits");
  if (const auto* media = version ? names.find_media_switch(*version) : nullptr) {
    if (const auto result = names.check_activation(*version); !result)
      reader.reject_field("media_version", "a version that " + result.error().message);
    return *media;
  }
  reader.reject_field("media_version", "a staged version");
  return {};
}

Command read_command(FieldReader& reader, const Route& route, SurfaceResolver& resolver) {
  using enum Endpoint;
  const auto& names = resolver.names;
  if (route.endpoint == kCues) return Cue{read_actions(reader, resolver)};
  if (route.endpoint == kVerb)
    return TransportCommand{{read_operation(reader, route.verb, resolver)}};
  if (route.endpoint == kTransport) return read_operations(reader, resolver);
  if (route.endpoint == kService && reader.has_field("rig_revision"))
    return read_rig_change(reader);
  if (route.endpoint == kService) return read_service_change(reader, names);
  if (route.endpoint == kMedia) return read_media_switch(reader, names);
  return Cancel{std::string(reader.read_string("target_request_id"))};
}

InvalidRequest describe_invalid_request(JsonElement json, Error error, const NameIndex& names) {
  FieldReader reader(json);
  const auto request_id = reader.read_string("request_id");
  const auto version = parse_media_version(reader.read_string("media_version"));
  return {std::move(error), std::string(request_id.size() <= kMaxIdentifierBytes ? request_id : ""),
          version && names.find_media_switch(*version) == nullptr ? version : std::nullopt};
}

}  // namespace

Result<Request> decode_body(const Route& route, JsonElement json, const NameIndex& names,
                            const RequestDefaults& defaults) {
  FieldReader reader(json);
  SurfaceResolver resolver{names};
  Request request{.command = read_command(reader, route, resolver)};
  request.group_references = std::move(resolver.references);
  if (route.endpoint == Endpoint::kVerb && route.verb == TransportVerb::kGo)
    request.expected_cue_number = read_cue_number(reader, route.verb, "expected_cue_number");
  if (route.endpoint == Endpoint::kVerb && route.verb == TransportVerb::kBack)
    request.expected_playhead_index = reader.read_optional<std::int64_t>("expected_playhead_index");
  if (route.endpoint == Endpoint::kVerb && uses_list(route.verb)) {
    if (const auto index = reader.read_optional<std::int64_t>("expected_show_index"))
      request.expected_show_index = LogIndex(*index);
  }
  request.request_id = defaults.request_id.empty() || reader.has_field("request_id")
                           ? reader.read_string("request_id")
                           : defaults.request_id;
  request.console = reader.read_optional<std::string_view>("console").value_or(defaults.console);
  if (route.endpoint == Endpoint::kMedia)
    request.protects_layers = !reader.read_optional<bool>("force").value_or(false);
  if (route.endpoint != Endpoint::kService) {
    if (const auto frame = reader.read_optional<std::int64_t>("at_frame")) {
      request.at_frame = ShowFrame(*frame);
    }
    request.delay_frames = reader.read_optional<std::int64_t>("delay_frames");
    request.max_delay_frames =
        reader.read_optional<std::int64_t>("max_delay_frames").value_or(kDefaultMaxDelayFrames);
  }
  const auto result =
      reader.finish_reading().and_then([&] { return validate_request(request, names.get_rig()); });
  if (!result) return tl::unexpected(result.error());
  request.asset_name_hashes = names.hash_played_names(request.command);
  return request;
}

RequestBatch decode_batch(const Route& route, JsonElement json, const NameIndex& names,
                          const RequestDefaults& defaults) {
  RequestBatch batch;
  const auto add_request = [&](JsonElement element) {
    auto request = decode_body(route, element, names, defaults);
    if (request) {
      batch.requests.emplace_back(std::move(*request));
    } else {
      batch.requests.emplace_back(tl::unexpect,
                                  describe_invalid_request(element, request.error(), names));
      batch.has_invalid_request = true;
    }
  };
  if (route.endpoint != Endpoint::kCues || !json.is_array()) {
    add_request(json);
    return batch;
  }
  const simdjson::dom::array elements = json;
  batch.array_length = elements.size();
  if (elements.size() > kMaxArrayLength) return batch;
  batch.requests.reserve(elements.size());
  for (const JsonElement element : elements) add_request(element);
  return batch;
}

const Route& infer_route(JsonElement json) {
  FieldReader reader(json);
  if (reader.has_field("target_request_id")) return get_route(Endpoint::kCancel);
  if (reader.has_field("media_version")) return get_route(Endpoint::kMedia);
  if (reader.has_field("in_service") || reader.has_field("rig_revision"))
    return get_route(Endpoint::kService);
  return get_route(reader.has_field("operations") ? Endpoint::kTransport : Endpoint::kCues);
}

Result<SinkCommand> decode_sink_command(const Route& route, JsonElement json,
                                        const NameIndex& names) {
  // No mistake in a body may prevent a mute.
  if (route.endpoint == Endpoint::kMute) return SinkCommand{SinkVerb::kMute};
  if (route.endpoint == Endpoint::kRestore) return SinkCommand{SinkVerb::kRestore};
  FieldReader reader(json);
  SinkCommand command{SinkVerb::kTakeOver,
                      names.find_node(reader.read_string("player")).value_or(NodeId())};
  if (names.get_rig().get_role(command.player) != Role::kPlayer) {
    reader.reject_field("player", "a player of the cluster");
  }
  if (route.endpoint == Endpoint::kDrain) {
    const bool drained = reader.read_required<bool>("drained").value_or(false);
    command.verb = drained ? SinkVerb::kDrain : SinkVerb::kUndrain;
  }
  return reader.finish_reading().map([&] { return command; });
}

Result<LevelBatch> decode_levels(JsonElement json, const NameIndex& names) {
  std::vector<Action> actions;
  SurfaceResolver resolver{names};
  const auto add_level = [&](JsonElement element) {
    FieldReader reader(element);
    actions.push_back(
        read_action(reader, ActionType::kLevel, read_surfaces(reader, resolver), names));
    return reader.finish_reading();
  };
  if (json.is_array()) {
    for (const JsonElement element : simdjson::dom::array(json)) {
      if (const auto result = add_level(element); !result) {
        return make_error("[{}].{}", actions.size() - 1, result.error().message);
      }
    }
  } else if (const auto result = add_level(json); !result) {
    return tl::unexpected(result.error());
  }
  return validate_actions(actions, names.get_rig()).map([&] {
    return LevelBatch{std::move(actions), std::move(resolver.references)};
  });
}

Result<TimecodeReading> decode_timecode_start(JsonElement json, const Show& show) {
  FieldReader reader(json);
  const auto name = reader.read_optional<std::string_view>("list");
  const auto position = reader.read_string("position");
  if (const auto result = reader.finish_reading(); !result) return tl::unexpected(result.error());
  for (const CueList& list : show.lists) {
    if (list.timecode_source.empty() || name.value_or(list.name) != list.name) continue;
    const auto timecode = parse_timecode(position, list.timecode_rate);
    if (!timecode) return make_error("position is invalid: {}", timecode.error().message);
    return TimecodeReading{.source = list.timecode_source, .timecode = *timecode};
  }
  return make_error("list must be a list of the loaded show that has a timecode_source");
}

bool may_name_new_group(const Error& error) {
  return error.message.find(kSurfaceExpectation) != std::string::npos;
}

}  // namespace cuelock
