#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "api/request_json.h"
#include "api/staged_media.h"
#include "showfile/action_fields.h"
#include "verify/checks/log_checks.h"
#include "verify/recording/export.h"
#include "verify/reference/reference_timeline.h"

namespace cuelock {
namespace {

namespace json = boost::json;

/// Indexed by AnchorType.
constexpr std::array kAnchorNames{"start", "update", "stop", "locate"};

/// Fails if the manifest that names `asset` was deleted.
Result<std::string> find_asset_name(AssetId asset, const Rig& rig) {
  if (asset.value < rig.assets.size() && rig.assets[asset.value].frame_count > 0) {
    return rig.assets[asset.value].name;
  }
  return make_error("no manifest names asset {}", asset.value);
}

Result<json::object> encode_restored_layer(const RestoredLayer& restored, ShowFrame origin,
                                           const Rig& rig) {
  json::array surfaces;
  for (const SurfaceId surface : restored.surfaces.to_vector()) {
    surfaces.emplace_back(rig.surfaces.at(surface.value).name);
  }
  json::object object{{"surfaces", surfaces}, {"layer", restored.layer}};
  const Layer& state = restored.state;
  if (state.empty()) return object;
  if (!state.region.is_whole()) object["region"] = json::value_from(encode_region(state.region));
  if (restored.is_conditional) object["conditional"] = true;
  if (restored.keeps_manual_position) object["keeps_manual_position"] = true;
  if (restored.keeps_manual_fade) object["keeps_manual_fade"] = true;
  return find_asset_name(state.asset, rig).map([&](const std::string& asset_name) {
    object.insert({{"asset", asset_name},
                   {"loop", state.loop},
                   {"paused", state.paused},
                   {"suspended", state.suspended},
                   {"position_frames", state.anchor_position},
                   {"at_frame", origin.value + state.anchor_frame.value},
                   {"fade", json::object{{"from", state.start_opacity},
                                         {"to", state.end_opacity},
                                         {"at_frame", origin.value + state.fade_start_frame.value},
                                         {"duration_frames", state.fade_duration_frames},
                                         {"suspended", state.fade_suspended}}}});
    return object;
  });
}

Result<json::object> encode_operation(const ResolvedOperation& operation, ShowFrame origin,
                                      const Rig& rig) {
  json::object object{{"verb", get_verb_name(operation.verb)}};
  if (!operation.list.empty()) object["list"] = operation.list;
  if (!operation.cue_number.empty()) object["cue_number"] = operation.cue_number;
  if (operation.resets_controls) object["resets_controls"] = true;
  if (operation.duration_frames != 0) object["duration_frames"] = operation.duration_frames;
  if (const auto& anchor = operation.anchor) {
    object["anchor"] = kAnchorNames.at(static_cast<std::size_t>(anchor->type));
    object["timecode"] = format_timecode(anchor->position);
    origin = anchor->origin_frame;
  }
  json::array& layers = object["layers"].emplace_array();
  for (const RestoredLayer& restored : operation.layers) {
    const auto layer = encode_restored_layer(restored, origin, rig);
    if (!layer) return tl::unexpected(layer.error());
    layers.push_back(*layer);
  }
  return object;
}

Result<json::object> encode_execution(const verify::Execution& execution, const Rig& rig) {
  const Request& request = execution.logged->stamped.request;
  const auto* logged_cue = std::get_if<Cue>(&request.command);
  const Cue cue = logged_cue != nullptr ? *logged_cue : Cue{execution.step_actions};
  for (const Action& action : cue.actions) {
    if (action.type != ActionType::kPlay) continue;
    if (const auto name = find_asset_name(action.asset, rig); !name) {
      return tl::unexpected(name.error());
    }
  }
  json::object line{{"request_id", request.request_id},
                    {"log_index", execution.logged->position.index.value},
                    {"assigned_frame", execution.frame.value},
                    {"actions", encode_actions(cue, rig)}};
  if (const auto* media = std::get_if<MediaSwitch>(&request.command)) {
    line["media_version"] = format_media_version(media->version);
  } else if (const auto& due = execution.due_step) {
    if (due->step->cue_number.empty()) return line;
    line["list"] = due->operation->list;
    line["cue_number"] = due->step->cue_number;
    if (const auto& trigger = due->step->trigger) line["trigger"] = trigger->cue_number;
  } else if (execution.operation != nullptr) {
    auto operation = encode_operation(*execution.operation, execution.frame, rig);
    if (!operation) return tl::unexpected(operation.error());
    line["operations"].emplace_array().push_back(*std::move(operation));
  }
  return line;
}

/// A step after `end_frame` never ran. As for any cue, a release is enough on its entry's frame.
void write_executions(verify::ReferenceTimeline& timeline, ShowFrame end_frame, CueExport content,
                      const Rig& rig, std::ostream& output, DamageList& damage) {
  std::multimap<LogIndex, std::string> lines;
  while (const auto execution = timeline.execute_next(ShowFrame(INT64_MAX))) {
    const verify::LoggedRequest& logged = *execution->logged;
    if (execution->frame > std::max(end_frame, logged.stamped.assigned_frame)) continue;
    const bool is_transport = logged.has_command<TransportCommand>() && !execution->due_step;
    if (is_transport && content == CueExport::kCues) continue;
    const auto line = (logged.stamped.get_addressed_surfaces() - rig.get_all_surfaces()).empty()
                          ? encode_execution(*execution, rig)
                          : make_error("it addresses a surface that is not in cluster.toml");
    if (!line) {
      damage.push_back(
          fmt::format("omitted {}: {}", describe_request(logged), line.error().message));
    } else if (content == CueExport::kCues) {
      lines.emplace(logged.position.index, json::serialize(*line));
    } else {
      output << *line << '\n';
    }
  }
  for (const auto& [index, line] : lines) output << line << '\n';
}

}  // namespace

Result<DamageList> export_cues(const ClusterConfig& config, std::ostream& output,
                               CueExport content) {
  DamageList damage;
  LogIndex release_index;
  ShowFrame end_frame;
  const auto handle_tick = [&](const RecordedTick& recorded, bool /*first_of_sink_run*/) {
    release_index = std::max(release_index, recorded.tick.release_index);
    end_frame = std::max(end_frame, recorded.tick.tick);
  };
  const auto logs = read_frame_logs(config, handle_tick, damage).and_then([&] {
    return read_cluster_logs(config, damage);
  });
  if (!logs) return tl::unexpected(logs.error());
  if (verify::select_authoritative_log(*logs).get_last_index() == LogIndex()) {
    if (const auto result = require_frame_logs(config); !result)
      return tl::unexpected(result.error());
  }

  VerificationReport report;
  verify::LogInterpreter interpreter(verify::select_authoritative_log(*logs), report);
  const auto released =
      interpreter.release_entries(std::max(release_index, verify::find_stored_release(*logs)));
  // The frame log may lack the last ticks, but a release proves that the sink ran until then.
  for (const verify::LoggedRequest* logged : released.requests) {
    end_frame = std::max(end_frame, logged->stamped.received_frame);
  }
  const VerifierInput evidence{config.rig};
  verify::ReferenceTimeline timeline(evidence, interpreter);
  write_executions(timeline, end_frame, content, load_name_index(config).get_rig(), output, damage);
  for (const auto& [check, violations] : report.violations) {
    damage.insert(damage.end(), violations.examples.begin(), violations.examples.end());
  }
  return damage;
}

}  // namespace cuelock
