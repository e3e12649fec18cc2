#include "api/status_json.h"

#include <array>
#include <charconv>

#include "api/json_reader.h"
#include "api/media_json.h"
#include "api/show_json.h"
#include "api/sink_status.h"
#include "api/surface_json.h"

namespace cuelock {
namespace {

/// Indexed by RecoveryState.
constexpr auto kRecoveryStateNames =
    std::to_array<std::string_view>({"empty", "unverified", "admitted"});

/// Indexed by MuteState, less 1.
constexpr auto kMuteReasons =
    std::to_array<std::string_view>({"requested", "after_restart", "order_unknown"});

boost::json::value encode_mute_reason(MuteState mute) {
  if (mute == MuteState::kOff) return nullptr;
  return boost::json::string(kMuteReasons.at(static_cast<std::size_t>(mute) - 1));
}

boost::json::value encode_output(const ClusterStatus& status, SurfaceId id) {
  if (id.value >= status.outputs.size() || !status.outputs[id.value]) return nullptr;
  const FrameRecord& record = *status.outputs[id.value];
  return {{"show_frame", record.show_frame.value},
          {"epoch", record.epoch.value},
          {"cue_sequence", record.cue_sequence},
          {"content_hash", fmt::format("{:016x}", record.content_hash)},
          {"history_hash", fmt::format("{:016x}", record.history_hash)}};
}

std::optional<FrameRecord> read_output(ObjectReader& surface_reader) {
  if (!surface_reader.has_field("output")) return std::nullopt;
  ObjectReader reader(surface_reader.read_value("output"));
  const auto read_hash = [&](std::string_view key) {
    const auto digits = reader.read_string(key);
    std::uint64_t hash = 0;
    if (std::from_chars(digits.begin(), digits.end(), hash, 16).ec != std::errc()) {
      reader.reject_field(key, "hexadecimal");
    }
    return hash;
  };
  const auto record = reader.make_result(FrameRecord{
      ShowFrame(reader.read_integer("show_frame")), Epoch(reader.read_integer("epoch")),
      reader.read_integer("cue_sequence"), read_hash("history_hash"), read_hash("content_hash")});
  if (!record) surface_reader.record_error("output." + record.error().message);
  return record.value_or(FrameRecord());
}

boost::json::value encode_node(std::optional<NodeId> node, const Rig& rig) {
  return node ? boost::json::value(rig.get_node_name(*node)) : nullptr;
}

std::optional<NodeId> read_node(ObjectReader& reader, std::string_view key,
                                const NameIndex& names) {
  if (!reader.has_field(key)) return std::nullopt;
  const auto node = names.find_node(reader.read_string(key));
  if (!node) reader.reject_field(key, "a node of the cluster");
  return node;
}

boost::json::array encode_surface_statuses(const ClusterStatus& status, const Rig& rig) {
  boost::json::array json;
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    if (status.is_removed(id, rig)) continue;
    const auto& surface = status.surfaces[id.value];
    json.push_back({{"name", rig.surfaces.at(id.value).name},
                    {"epoch", surface.epoch.value},
                    {"on_air", encode_node(surface.on_air, rig)},
                    {"standby", encode_node(surface.standby, rig)},
                    {"takeover_frame", surface.takeover_frame.value},
                    {"dark", surface.dark},
                    {"in_service", !status.out_of_service.contains(id)},
                    {"content_differs", surface.content_differs},
                    {"blocks_cues", surface.blocks_cues},
                    {"drained", surface.drained ? encode_players({&*surface.drained, 1}, rig)
                                                : boost::json::array()},
                    {"output", encode_output(status, id)}});
  }
  return json;
}

void read_surface_statuses(ObjectReader& status_reader, const NameIndex& names,
                           ClusterStatus& status) {
  // The node omits removed surfaces, and may not know an added one yet.
  const Rig& rig = names.get_rig();
  status.out_of_service = rig.get_all_surfaces();
  status.surfaces.resize(rig.surfaces.size());
  if (status.presenting) status.outputs.resize(rig.surfaces.size());
  std::ignore = status_reader.read_objects<SurfaceId>("surfaces", [&](const auto& json) {
    ObjectReader reader(json);
    const auto id = names.find_surface(reader.read_string("name"));
    if (!id) {
      reader.reject_field("name",
                          "a surface in cluster.toml; `cuelock rig apply` updates that file");
      return reader.make_result(SurfaceId());
    }
    if (reader.read_boolean("in_service")) status.out_of_service.erase(*id);
    std::optional<NodeId> drained;
    for (const auto& name : reader.read_array("drained"))
      drained = decode_player(reader, "drained", name, names);
    if (status.presenting) status.outputs[id->value] = read_output(reader);
    status.surfaces[id->value] = {
        .epoch = Epoch(reader.read_integer("epoch")),
        .takeover_frame = ShowFrame(reader.read_integer("takeover_frame")),
        .on_air = read_node(reader, "on_air", names),
        .standby = read_node(reader, "standby", names),
        .dark = reader.read_boolean("dark"),
        .content_differs = reader.read_boolean("content_differs"),
        .blocks_cues = reader.read_boolean("blocks_cues"),
        .drained = drained};
    return reader.make_result(*id);
  });
}

}  // namespace

std::string_view get_voter_state(const ClusterStatus& status, NodeId voter) {
  if (status.recovery_state != RecoveryState::kAdmitted) return "recovering";
  return status.leader == voter ? "leader" : "follower";
}

boost::json::object encode_status(const ClusterStatus& status, NodeId node, const Rig& rig,
                                  const std::optional<Alarm>& asset_alarm) {
  boost::json::object json{
      {"node", rig.get_node_name(node)},
      {"ready", status.ready},
      {"redundant", status.redundant},
      {"muted", status.mute != MuteState::kOff},
      {"mute_reason", encode_mute_reason(status.mute)},
      {"presenting", status.presenting},
      {"leader", encode_node(status.leader, rig)},
      {"show_frame", status.show_frame ? boost::json::value(status.show_frame->value) : nullptr},
      {"clock_error_ns", status.clock_error.count()},
      {"term", status.term.value},
      {"last_index", status.last_index.value},
      {"release_index", status.release_index.value},
      {"release_margin_ns",
       status.release_margin ? boost::json::value(status.release_margin->count()) : nullptr},
      {"frame_log_failing", status.frame_log_failing}};
  if (status.recovery_state) {
    json["state"] = get_voter_state(status, node);
    json["standing"] = kRecoveryStateNames.at(static_cast<std::size_t>(*status.recovery_state));
  }
  auto& healthy_voters = json["healthy_voters"].emplace_array();
  for (const auto voter : rig.list_nodes(Role::kVoter)) {
    if (status.healthy_voters[voter.value]) healthy_voters.push_back(encode_node(voter, rig));
  }
  if (status.networks.size() > 1) {
    auto& networks = json["networks"].emplace_array();
    for (const auto& network : status.networks)
      networks.push_back(boost::json::object{{"down", encode_players(network.down_nodes, rig)}});
  }
  auto& alarms = json["alarms"].emplace_array();
  for (const auto& alarm : list_alarms(status, node, rig, asset_alarm)) {
    alarms.push_back({{"code", alarm.code}, {"message", alarm.message}});
  }
  add_sink_fields(status, node, rig, json);
  json["surfaces"] = encode_surface_statuses(status, rig);
  for (auto& field : encode_media_fields(status, rig)) json[field.key()] = std::move(field.value());
  if (status.show) add_show_status(*status.show, rig, json);
  return json;
}

Result<ClusterStatus> decode_status(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  ClusterStatus status{.ready = reader.read_boolean("ready"),
                       .redundant = reader.read_boolean("redundant"),
                       .presenting = reader.read_boolean("presenting"),
                       .frame_log_failing = reader.read_boolean("frame_log_failing"),
                       .leader = read_node(reader, "leader", names),
                       .term = Term(reader.read_integer("term")),
                       .last_index = LogIndex(reader.read_integer("last_index")),
                       .release_index = LogIndex(reader.read_integer("release_index")),
                       .clock_error = Duration(reader.read_integer("clock_error_ns"))};
  if (const auto frame = reader.read_optional_integer("show_frame")) {
    status.show_frame = ShowFrame(*frame);
  }
  if (const auto margin = reader.read_optional_integer("release_margin_ns")) {
    status.release_margin = Duration(*margin);
  }
  if (reader.has_field("mute_reason")) {
    status.mute = static_cast<MuteState>(reader.read_choice("mute_reason", kMuteReasons) + 1);
  }
  if (reader.has_field("standing")) {
    status.recovery_state =
        static_cast<RecoveryState>(reader.read_choice("standing", kRecoveryStateNames));
  }
  const auto& rig = names.get_rig();
  const auto& healthy_voters = reader.read_array("healthy_voters");
  for (const auto voter : rig.list_nodes(Role::kVoter)) {
    status.healthy_voters[voter.value] =
        std::ranges::count(healthy_voters, encode_node(voter, rig)) != 0;
  }
  read_surface_statuses(reader, names, status);
  read_sink_fields(reader, names, status);
  read_media_fields(reader, names, status);
  return reader.make_result(std::move(status));
}

}  // namespace cuelock
