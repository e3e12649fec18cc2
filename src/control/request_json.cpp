#include "control/request_json.h"

#include <array>
#include <cmath>

#include "base/overloaded.h"
#include "control/json_reader.h"
#include "control/media_json.h"
#include "control/surface_json.h"

namespace cuelock {
namespace {

/// Indexed by ActionType.
constexpr auto kActionNames =
    std::to_array<std::string_view>({"play", "stop", "pause", "resume", "seek", "fade"});

AssetId read_asset(ObjectReader& reader, const NameIndex& names) {
  const auto name = reader.read_string("asset");
  const auto asset = names.find_asset(name);
  if (!asset) reader.reject_field("asset", "an asset in the media manifest");
  return asset.value_or(AssetId());
}

std::int64_t quantize_opacity(double opacity) {
  return std::llround(opacity * kFullOpacity);
}

std::int64_t read_opacity(ObjectReader& reader) {
  const auto opacity = reader.read_number("opacity");
  if (opacity >= 0 && opacity <= 1) return quantize_opacity(opacity);
  reader.reject_field("opacity", "from 0 to 1");
  return 0;
}

/// The shortest decimal fraction that quantizes to `opacity`, so that 0.5 is exported as 0.5.
/// Five digits always suffice.
double encode_opacity(std::int64_t opacity) {
  for (int scale = 1;; scale *= 10) {
    const auto fraction = std::round(static_cast<double>(opacity * scale) / kFullOpacity) / scale;
    if (quantize_opacity(fraction) == opacity) return fraction;
  }
}

Result<Action> decode_action(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  Action action{.type = static_cast<ActionType>(reader.read_choice("type", kActionNames)),
                .surfaces = read_surfaces(reader, "surfaces", names),
                .layer = static_cast<std::size_t>(reader.read_integer("layer"))};
  if (action.type == ActionType::kPlay) {
    action.asset = read_asset(reader, names);
    action.loop = reader.has_field("loop") && reader.read_boolean("loop");
    action.position_frames = reader.read_optional_integer("position_frames").value_or(0);
  } else if (action.type == ActionType::kSeek) {
    action.position_frames = reader.read_integer("position_frames");
  } else if (action.type == ActionType::kFade) {
    action.opacity = read_opacity(reader);
    action.duration_frames = reader.read_integer("duration_frames");
  }
  reader.reject_unknown_fields();
  return reader.make_result(action);
}

/// Reads the fields that commands have in common, after the caller has read `command`.
Result<Request> finish_request(ObjectReader& reader, Command command, const Rig& rig) {
  Request request{.request_id = std::string(reader.read_string("request_id")),
                  .command = std::move(command)};
  if (reader.has_field("console")) request.console = reader.read_string("console");
  if (!std::holds_alternative<ServiceChange>(request.command)) {
    if (reader.has_field("at_frame")) request.at_frame = ShowFrame(reader.read_integer("at_frame"));
    request.delay_frames = reader.read_optional_integer("delay_frames");
    request.max_delay_frames =
        reader.read_optional_integer("max_delay_frames").value_or(kDefaultMaxDelayFrames);
  }
  reader.reject_unknown_fields();
  if (const auto valid = validate_request(request, rig); !valid) {
    reader.record_error(valid.error().message);
  }
  return reader.make_result(std::move(request));
}

boost::json::object encode_action(const Action& action, const Rig& rig) {
  boost::json::object json{{"type", kActionNames.at(static_cast<std::size_t>(action.type))},
                           {"surfaces", encode_surfaces(action.surfaces.to_vector(), rig)},
                           {"layer", action.layer}};
  if (action.type == ActionType::kPlay) json["asset"] = rig.assets.at(action.asset.value).name;
  if (action.loop) json["loop"] = true;
  if (action.type == ActionType::kSeek || action.position_frames != 0) {
    json["position_frames"] = action.position_frames;
  }
  if (action.type == ActionType::kFade) {
    json["opacity"] = encode_opacity(action.opacity);
    json["duration_frames"] = action.duration_frames;
  }
  return json;
}

}  // namespace

Result<Request> decode_cue(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  Cue cue{reader.read_objects<Action>(
      "actions", [&](const auto& action) { return decode_action(action, names); })};
  return finish_request(reader, std::move(cue), names.get_rig());
}

Result<Request> decode_cancel(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  Cancel cancel{std::string(reader.read_string("target_request_id"))};
  return finish_request(reader, std::move(cancel), names.get_rig());
}

Result<Request> decode_service_change(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  const auto surface = names.find_surface(reader.read_string("surface"));
  if (!surface) reader.reject_field("surface", "a surface of the cluster");
  const ServiceChange change{surface.value_or(SurfaceId()), reader.read_boolean("in_service")};
  return finish_request(reader, change, names.get_rig());
}

Result<Request> decode_media_switch(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  const auto* media = names.find_media_switch(read_media_version(reader, "media_version"));
  if (media == nullptr) reader.reject_field("media_version", "a staged version");
  return finish_request(reader, media == nullptr ? MediaSwitch() : *media, names.get_rig());
}

Result<Request> decode_request(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  if (reader.has_field("target_request_id")) return decode_cancel(json, names);
  if (reader.has_field("media_version")) return decode_media_switch(json, names);
  if (reader.has_field("in_service")) return decode_service_change(json, names);
  return decode_cue(json, names);
}

boost::json::object encode_request(const Request& request, const Rig& rig) {
  boost::json::object json{{"request_id", request.request_id}};
  if (!request.console.empty()) json["console"] = request.console;
  if (request.at_frame) json["at_frame"] = request.at_frame->value;
  if (request.delay_frames) json["delay_frames"] = *request.delay_frames;
  if (request.max_delay_frames != kDefaultMaxDelayFrames) {
    json["max_delay_frames"] = request.max_delay_frames;
  }
  std::visit(
      Overloaded{
          [](const auto&) {},
          [&](const Cue& cue) { json["actions"] = encode_actions(cue, rig); },
          [&](const Cancel& cancel) { json["target_request_id"] = cancel.target_request_id; },
          [&](const MediaSwitch& media) {
            json["media_version"] = format_media_version(media.version);
          },
          [&](const ServiceChange& change) {
            json["surface"] = rig.surfaces.at(change.surface.value).name;
            json["in_service"] = change.in_service;
          },
      },
      request.command);
  return json;
}

boost::json::array encode_actions(const Cue& cue, const Rig& rig) {
  boost::json::array json;
  for (const auto& action : cue.actions) json.emplace_back(encode_action(action, rig));
  return json;
}

}  // namespace cuelock
