#include <algorithm>

#include "api/json_reader.h"
#include "api/surface_json.h"
#include "deploy/preflight.h"

namespace cuelock {
namespace {

/// The alarms that stop no cue and hide none. They fail only a rig that is not redundant.
constexpr auto kAdvisoryAlarms = std::to_array<std::string_view>(
    {"voter_unhealthy", "no_standby", "content_differs", "media_damaged", "frame_log_failing",
     "cue_log_failing", "go_refused", "link_down", "sink_down", "sink_excluded",
     "sink_lacks_surfaces"});
constexpr auto kOutageAlarms =
    std::to_array<std::string_view>({"no_quorum", "sink_unreachable", "sink_not_presenting",
                                     "surface_dark", "media_missing", "network_down"});

void evaluate_verification(const Rig& rig, const PlayerMedia& media,
                           std::vector<PreflightFinding>& findings) {
  const MediaStatus& status = media.status;
  if (status.phase == MediaPhase::kVerifying) {
    findings.push_back({PreflightCheck::kMedia, rig.get_node_name(media.player),
                        fmt::format("has verified {} of {} MB", status.verified_bytes / kMegabyte,
                                    status.total_bytes / kMegabyte),
                        "Wait; `cuelock media status` shows the time left."});
  } else if (status.phase == MediaPhase::kRepairing) {
    findings.push_back({PreflightCheck::kMedia, rig.get_node_name(media.player),
                        fmt::format("has {} damaged chunks", status.damaged_chunk_count),
                        "Wait for the repair, or run `cuelock media stage` on its host."});
  }
}

/// An alarm that is not listed above fails the check `show`, so a new one cannot pass unnoticed.
PreflightFinding evaluate_alarm(const Alarm& alarm, std::string subject, bool is_redundant) {
  const bool is_advisory = std::ranges::count(kAdvisoryAlarms, alarm.code) > 0;
  PreflightCheck check =
      alarm.code == kShowAssetMissingCode ? PreflightCheck::kMedia : PreflightCheck::kShow;
  if (is_advisory || std::ranges::count(kOutageAlarms, alarm.code) > 0)
    check = PreflightCheck::kRedundancy;
  return {check, std::move(subject), fmt::format("has the alarm {}", alarm.code), alarm.message,
          is_advisory && is_redundant ? Severity::kWarning : Severity::kFailure};
}

void evaluate_alarms(const Rig& rig, const RigObservation& observation,
                     std::vector<PreflightFinding>& findings) {
  const bool is_redundant = observation.status->redundant;
  const auto cluster_alarms = observation.status->read_alarms();
  for (const Alarm& alarm : cluster_alarms)
    findings.push_back(evaluate_alarm(alarm, "cluster", is_redundant));
  for (const NodeStatus& status : observation.node_statuses) {
    for (const Alarm& alarm : status.read_alarms()) {
      if (std::ranges::count(cluster_alarms, alarm.code, &Alarm::code) == 0)
        findings.push_back(evaluate_alarm(alarm, rig.get_node_name(status.node), is_redundant));
    }
  }
}

void evaluate_status(const Rig& rig, const NodeStatus& status,
                     std::vector<PreflightFinding>& findings) {
  for (const PlayerMedia& media : status.players) evaluate_verification(rig, media, findings);
  for (const SurfaceId surface : status.out_of_service.to_vector()) {
    if (status.is_removed(surface, rig)) continue;
    const std::string& name = rig.surfaces.at(surface.value).name;
    findings.push_back(
        {PreflightCheck::kShow, name, "is out of service", "cuelock surface enable " + name});
  }
  if (!status.redundant) {
    findings.push_back({PreflightCheck::kRedundancy, "cluster",
                        rig.has_sink_pairs()
                            ? "would not survive the failure of every single player, voter and sink"
                            : "would not survive the failure of every single player and voter",
                        "Use 3 or 5 voters, and clear the alarms."});
  }
}

void evaluate_racks(const Rig& rig, std::vector<PreflightFinding>& findings) {
  for (std::size_t pair = 0; rig.has_sink_pairs() && pair < rig.get_pair_count(); ++pair) {
    const auto sinks = rig.list_pair_sinks(pair);
    if (rig.get_rack(sinks.front()) != rig.get_rack(sinks.back())) continue;
    findings.push_back(
        {PreflightCheck::kRedundancy, rig.get_node_name(sinks.front()),
         "is not known to be in another rack than " + rig.get_node_name(sinks.back()),
         "Put them in different racks, and give every voter and sink its `rack`.",
         Severity::kWarning});
  }
}

/// `level` is an element of `levels` in the status.
std::string describe_level(const boost::json::value& level, const Rig& rig) {
  ObjectReader reader(level);
  const auto fader = reader.read_value("layer").is_string()
                         ? "the master fader"
                         : fmt::format("the fader of layer {}", reader.read_integer("layer"));
  const auto surfaces = read_surfaces(reader, "surfaces", NameIndex(rig)).to_vector();
  return fmt::format("{} on {} is at {:g}%", fader, format_surfaces(surfaces, rig),
                     100 * reader.read_value("level").to_number<double>());
}

/// The state that is normal during a show, and therefore no alarm, but unexpected before one.
void evaluate_show_state(const Rig& rig, const NodeStatus& status,
                         std::vector<PreflightFinding>& findings) {
  const auto add_finding = [&](std::string problem, Severity severity) {
    findings.push_back({PreflightCheck::kShow, "cluster", std::move(problem),
                        "cuelock performance start", severity});
  };
  ObjectReader root(status.json);
  for (const auto& element : ObjectReader(root.read_value("show")).read_array("lists")) {
    ObjectReader list(element);
    if (list.read_integer("playhead_index") == 0) continue;
    const auto name = list.read_string("name");
    if (list.has_field("next_cue")) {
      add_finding(fmt::format("the next GO of the list {} fires cue {}, not the first cue", name,
                              ObjectReader(list.read_value("next_cue")).read_string("number")),
                  Severity::kWarning);
    } else {
      add_finding(fmt::format("the list {} is at its end, so the next GO is refused", name),
                  Severity::kFailure);
    }
  }
  for (const auto& level : root.read_array("levels"))
    add_finding(describe_level(level, rig), Severity::kWarning);
}

}  // namespace

std::vector<PreflightFinding> evaluate_cluster_status(const Rig& rig,
                                                      const RigObservation& observation) {
  if (!observation.status) {
    return {{PreflightCheck::kRedundancy, "cluster", observation.status.error().message,
             "Start the voters and the sink."}};
  }
  std::vector<PreflightFinding> findings;
  evaluate_status(rig, *observation.status, findings);
  evaluate_racks(rig, findings);
  evaluate_alarms(rig, observation, findings);
  evaluate_show_state(rig, *observation.status, findings);
  return findings;
}

}  // namespace cuelock
