#include "api/request_json.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "api/request_decoder.h"
#include "api/surface_json.h"
#include "base/invariant.h"
#include "base/overloaded.h"
#include "showfile/action_fields.h"

namespace cuelock {
namespace {

Result<JsonElement> parse_document(std::string_view text) {
  thread_local JsonParser parser;
  return parser.parse_document(text);
}

boost::json::object encode_action(const Action& action, const Rig& rig) {
  boost::json::object json{{"type", kActionNames.at(static_cast<std::size_t>(action.type))},
                           {"surfaces", encode_surfaces(action.surfaces.to_vector(), rig)},
                           {"layer", action.layer}};
  if (action.layer == kMasterLayer) json["layer"] = kMasterName;
  if (action.type == ActionType::kPlay) json["asset"] = rig.assets.at(action.asset.value).name;
  if (action.loop) json["loop"] = true;
  if (action.type == ActionType::kSeek || action.position_frames != 0) {
    json["position_frames"] = action.position_frames;
  }
  if (action.type == ActionType::kFade) json["opacity"] = encode_opacity(action.opacity);
  if (action.type == ActionType::kFade || action.duration_frames != 0)
    json["duration_frames"] = action.duration_frames;
  if (!action.region.is_whole())
    json["region"] = boost::json::value_from(encode_region(action.region));
  if (action.type == ActionType::kLevel) json["level"] = encode_opacity(action.opacity);
  return json;
}

boost::json::array encode_operations(const TransportCommand& command, const Rig& rig) {
  boost::json::array operations;
  for (const auto& [verb, list, cue_number, actions, performance_name, duration_frames] :
       command.operations) {
    boost::json::object json{{"verb", get_verb_name(verb)}};
    if (!list.empty()) json["list"] = list;
    if (!cue_number.empty()) json["cue_number"] = cue_number;
    if (!actions.empty()) json["actions"] = encode_actions({actions}, rig);
    if (!performance_name.empty()) json["name"] = performance_name;
    if (duration_frames != 0) json["duration_frames"] = duration_frames;
    operations.emplace_back(std::move(json));
  }
  return operations;
}

}  // namespace

Result<Request> parse_request(std::string_view text, const NameIndex& names) {
  return parse_document(text).and_then(
      [&](JsonElement root) { return decode_body(infer_route(root), root, names); });
}

Result<Request> decode_request(const boost::json::value& json, const NameIndex& names) {
  return parse_request(serialize(json), names);
}

Result<Request> decode_cue(const boost::json::value& json, const NameIndex& names) {
  return parse_document(serialize(json)).and_then([&](JsonElement root) {
    return decode_body(get_route(Endpoint::kCues), root, names);
  });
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
            if (!request.protects_layers) json["force"] = true;
          },
          [&](const TransportCommand& command) {
            json["operations"] = encode_operations(command, rig);
          },
          [](const ShowPart&) { CUELOCK_INVARIANT(false); },
          [&](const RigChange& change) {
            std::string flags;
            for (SurfaceId id; id.value < change.surface_count; ++id)
              flags += change.absent_surfaces.contains(id) ? '0' : '1';
            json["rig_revision"] = change.revision;
            json["present_surfaces"] = flags;
            json["description"] = change.description;
            json["required_surface_count"] = change.required_surface_count;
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
