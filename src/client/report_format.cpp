#include "client/report_format.h"

#include "control/alarms.h"
#include "control/reply_json.h"
#include "control/status_json.h"
#include "control/surface_json.h"

namespace cuelock {
namespace {

std::string format_node(std::optional<NodeId> node, const Rig& rig) {
  return node ? rig.get_node_name(*node) : "none";
}

std::string_view describe_surface_state(const ClusterStatus& status, SurfaceId id) {
  const auto& surface = status.surfaces.at(id.value);
  if (status.out_of_service.contains(id)) return "out of service";
  if (!status.presenting) return "unknown";
  if (surface.dark) return "DARK";
  if (!surface.on_air) return "BLANK";
  if (surface.content_differs) return "CONTENT DIFFERS";
  return surface.standby ? "ok" : "NO STANDBY";
}

std::string format_surface_table(const ClusterStatus& status, const Rig& rig) {
  constexpr std::string_view kFirstHeading = "SURFACE";
  std::size_t name_width = kFirstHeading.size();
  for (const auto player : rig.list_nodes(Role::kPlayer)) {
    name_width = std::max(name_width, rig.get_node_name(player).size());
  }
  const auto format_row = [&](const auto&... cells) {
    return fmt::format("{1:{0}}  {2:{0}}  {3:{0}}  {4:>7}  {5}\n", name_width, cells...);
  };
  auto table = format_row(kFirstHeading, "ON AIR", "STANDBY", "EPOCH", "STATE");
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    const auto& surface = status.surfaces[id.value];
    table += format_row(rig.surfaces.at(id.value).name, format_node(surface.on_air, rig),
                        format_node(surface.standby, rig), surface.epoch.value,
                        describe_surface_state(status, id));
  }
  return table;
}

std::string_view describe_readiness(const ClusterStatus& status) {
  if (!status.ready) return "NOT READY";
  return status.redundant ? "ready, redundant" : "ready, NOT REDUNDANT";
}

}  // namespace

std::string format_reply(const Reply& reply, const Rig& rig) {
  if (reply.status == ReplyStatus::kUnconfirmed) return "unconfirmed. " + explain_reply(reply, rig);
  if (reply.status == ReplyStatus::kRefused) {
    return fmt::format("refused ({}). {}", get_reason_code(reply.reason),
                       explain_reply(reply, rig));
  }
  std::string text = "acknowledged";
  if (reply.assigned_frame != ShowFrame()) {
    text += fmt::format(" for frame {}", reply.assigned_frame.value);
  }
  if (reply.assigned_frame > reply.requested_frame) {
    text += fmt::format(", deferred from {}", reply.requested_frame.value);
  }
  if (!reply.skipped_surfaces.empty()) {
    text += "; out of service: " + format_surfaces(reply.skipped_surfaces, rig);
  }
  return text;
}

std::string format_status(const ClusterStatus& status, NodeId node, const Rig& rig) {
  auto text = fmt::format(
      "{}\n"
      "Cluster     {}\n"
      "Leader      {} ({} of {} voters healthy)\n"
      "Show frame  {} at {} fps\n"
      "Source      {}{}\n",
      format_surface_table(status, rig), describe_readiness(status),
      format_node(status.leader, rig), status.healthy_voters.count(), rig.voter_count,
      status.show_frame ? std::to_string(status.show_frame->value) : "unknown",
      format_frame_rate(rig.frame_rate), rig.get_node_name(node),
      status.standing ? fmt::format(" ({})", get_voter_state(status, node)) : "");
  for (const auto& alarm : list_alarms(status, node, rig)) {
    text += fmt::format("\nALARM {}: {}\n", alarm.code, alarm.message);
  }
  return text;
}

}  // namespace cuelock
