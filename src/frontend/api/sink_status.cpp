#include "api/sink_status.h"

#include <fmt/format.h>

#include "api/surface_json.h"

namespace cuelock {
namespace {

SurfaceSet get_blank_surfaces(const SinkHealth& health, const Rig& rig) {
  return rig.get_pair_surfaces(rig.get_pair(health.sink)) - health.presented_surfaces;
}

NodeId read_sink(ObjectReader& reader, std::string_view key, const NameIndex& names) {
  const auto node = names.find_node(reader.read_string(key));
  if (node && names.get_rig().is_sink(*node)) return *node;
  reader.reject_field(key, "a sink of the cluster");
  return names.get_rig().get_first_sink();
}

SurfaceSet get_surfaces_on_air(const ClusterStatus& status) {
  SurfaceSet surfaces;
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    if (status.surfaces[id.value].on_air) surfaces.insert(id);
  }
  return surfaces;
}

std::string join_sink_names(const ClusterStatus& status, const Rig& rig, auto is_affected) {
  std::vector<std::string> names;
  for (const SinkHealth& health : status.sinks) {
    if (std::invoke(is_affected, health)) names.push_back(rig.get_node_name(health.sink));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

std::vector<SinkHealth> list_sink_health(const ClusterStatus& status, NodeId node, const Rig& rig) {
  if (rig.has_sink_pairs()) return status.sinks;
  return {{.sink = rig.get_first_sink(),
           .reachable = status.presenting || rig.is_sink(node),
           .member = true,
           .presenting = status.presenting,
           .presented_surfaces = status.presenting ? get_surfaces_on_air(status) : SurfaceSet(),
           .frame_log_failing = status.frame_log_failing,
           .cue_log_failing = status.cue_log_failing}};
}

void add_sink_fields(const ClusterStatus& status, NodeId node, const Rig& rig,
                     boost::json::object& json) {
  auto arbiter = status.arbiter;
  if (!rig.has_sink_pairs() && status.presenting) arbiter = rig.get_first_sink();
  json["arbiter"] = arbiter ? boost::json::value(rig.get_node_name(*arbiter)) : nullptr;
  auto& sinks = json["sinks"].emplace_array();
  for (const SinkHealth& health : list_sink_health(status, node, rig)) {
    sinks.push_back(
        {{"name", rig.get_node_name(health.sink)},
         {"pair", rig.get_pair(health.sink)},
         {"reachable", health.reachable},
         {"member", health.member},
         {"presenting", health.presenting},
         {"blank_surfaces", encode_surfaces(get_blank_surfaces(health, rig).to_vector(), rig)},
         {"frame_log_failing", health.frame_log_failing},
         {"cue_log_failing", health.cue_log_failing}});
  }
}

void read_sink_fields(ObjectReader& reader, const NameIndex& names, ClusterStatus& status) {
  const Rig& rig = names.get_rig();
  if (!rig.has_sink_pairs()) return;
  if (reader.has_field("arbiter")) status.arbiter = read_sink(reader, "arbiter", names);
  status.sinks = reader.read_objects<SinkHealth>("sinks", [&](const auto& json) {
    ObjectReader element(json);
    const NodeId sink = read_sink(element, "name", names);
    return element.make_result(
        SinkHealth{.sink = sink,
                   .reachable = element.read_boolean("reachable"),
                   .member = element.read_boolean("member"),
                   .presenting = element.read_boolean("presenting"),
                   .presented_surfaces = rig.get_pair_surfaces(rig.get_pair(sink)) -
                                         read_surfaces(element, "blank_surfaces", names),
                   .frame_log_failing = element.read_boolean("frame_log_failing"),
                   .cue_log_failing = element.read_boolean("cue_log_failing")});
  });
}

std::string name_failing_sinks(const ClusterStatus& status, const Rig& rig,
                               bool SinkHealth::* is_failing) {
  const auto names = join_sink_names(status, rig, is_failing);
  return names.empty() ? "" : fmt::format(" Affected: {}.", names);
}

std::vector<Alarm> list_pair_alarms(const ClusterStatus& status, NodeId node, const Rig& rig) {
  std::vector<Alarm> alarms;
  const auto add_alarm = [&](std::string_view code, auto is_affected, std::string_view prefix,
                             std::string_view advice) {
    if (const auto names = join_sink_names(status, rig, is_affected); !names.empty())
      alarms.push_back({code, fmt::format("{} {}. {}", prefix, names, advice)});
  };
  std::string down_advice =
      "A pair's surfaces have a picture while either sink presents. Check the process and its "
      "network link, or run `cuelock replace`.";
  for (std::size_t index = 0; status.presenting && index < status.sinks.size(); index += 2) {
    const SinkHealth& main = status.sinks[index];
    if (main.reachable || status.sinks.at(index + 1).reachable ||
        (rig.get_pair_surfaces(rig.get_pair(main.sink)) - status.out_of_service).empty())
      continue;
    down_advice += fmt::format(" To run cues without that pair, run `cuelock surface disable {}`.",
                               rig.get_node_name(main.sink));
  }
  add_alarm(
      "sink_down", [](const SinkHealth& health) { return !health.reachable; },
      fmt::format("{} has no report from", rig.get_node_name(node)), down_advice);
  // A leader keeps a silent member only if it cannot continue without that one.
  const auto silent_members = join_sink_names(
      status, rig, [](const SinkHealth& health) { return health.member && !health.reachable; });
  add_alarm(
      "sink_excluded",
      [](const SinkHealth& health) { return health.reachable && !health.is_working(); },
      "Running, but not presenting:",
      status.leader && !silent_members.empty()
          ? fmt::format("The cluster waits for {}, which may still be presenting. Start that. "
                        "After a restart of the whole rig, the wait ends within seconds. "
                        "Otherwise make sure that it is off and run `cuelock recover --force`.",
                        silent_members)
          : "A sink rejoins by itself once it has the show time and the cue log, and a majority of "
            "the "
            "voters runs. If this persists, check its network link and its host's load.");
  // The surface alarms cover a surface that no sink presents.
  const SurfaceSet on_air = get_surfaces_on_air(status) - status.out_of_service;
  for (const SinkHealth& health : status.sinks) {
    const SurfaceSet missing = get_blank_surfaces(health, rig) & on_air;
    if (!health.is_working() || missing.empty()) continue;
    alarms.push_back(
        {"sink_lacks_surfaces",
         fmt::format("{} has no picture for {}; only its partner has. Check its "
                     "network links to those players.",
                     rig.get_node_name(health.sink), format_surfaces(missing.to_vector(), rig))});
  }
  return alarms;
}

}  // namespace cuelock
