#include "client/text_format.h"

#include <fmt/format.h>

#include "api/media_json.h"
#include "api/reply_json.h"
#include "api/status_json.h"
#include "api/surface_json.h"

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
  if (surface.drained) return "DRAINED";
  return surface.standby ? "ok" : "NO STANDBY";
}

std::size_t compute_name_width(std::string_view heading, const Rig& rig) {
  std::size_t name_width = heading.size();
  for (const auto player : rig.list_nodes(Role::kPlayer)) {
    name_width = std::max(name_width, rig.get_node_name(player).size());
  }
  return name_width;
}

std::string format_surface_table(const ClusterStatus& status, const Rig& rig) {
  constexpr std::string_view kFirstHeading = "SURFACE";
  const auto name_width = compute_name_width(kFirstHeading, rig);
  const auto format_row = [&](const auto&... cells) {
    return fmt::format("{1:{0}}  {2:{0}}  {3:{0}}  {4:>7}  {5}\n", name_width, cells...);
  };
  auto table = format_row(kFirstHeading, "ON AIR", "STANDBY", "EPOCH", "STATE");
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    if (status.is_removed(id, rig)) continue;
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

std::string_view describe_sink_state(const SinkHealth& health, const ClusterStatus& status) {
  if (!health.reachable) return "DOWN";
  if (!health.member) return "EXCLUDED";
  if (!health.presenting) return "NOT PRESENTING";
  return status.arbiter == health.sink ? "arbiter" : "ok";
}

/// Empty for a single sink.
std::string format_sinks(const ClusterStatus& status, const Rig& rig) {
  std::vector<std::string> sinks;
  sinks.reserve(status.sinks.size());
  for (const SinkHealth& health : status.sinks) {
    sinks.push_back(fmt::format("{} ({})", rig.get_node_name(health.sink),
                                describe_sink_state(health, status)));
  }
  return sinks.empty() ? "" : fmt::format("Sinks       {}\n", fmt::join(sinks, ", "));
}

std::string format_progress(const MediaStatus& media) {
  auto text = fmt::format("{}%", static_cast<int>(100 * compute_progress(media)));
  if (media.remaining_time > 0s) {
    text += fmt::format(", {} s left",
                        std::chrono::ceil<std::chrono::seconds>(media.remaining_time).count());
  }
  return text;
}

/// One line that names the slowest verifying player; empty if no player is verifying.
std::string format_verifying_players(const ClusterStatus& status, const Rig& rig) {
  auto players = status.players;
  std::erase_if(players,
                [](const auto& media) { return media.status.phase != MediaPhase::kVerifying; });
  if (players.empty()) return {};
  const auto slowest = std::ranges::max_element(
      players, {}, [](const auto& media) { return media.status.remaining_time; });
  return fmt::format("Verifying   {} ({}){}\n", rig.get_node_name(slowest->player),
                     format_progress(slowest->status),
                     players.size() > 1 ? fmt::format(" and {} more", players.size() - 1) : "");
}

std::string format_list(const boost::json::value& json) {
  ObjectReader list(json);
  std::string playhead = "at the end";
  if (list.has_field("next_cue")) {
    ObjectReader cue(list.read_value("next_cue"));
    playhead =
        fmt::format("next is cue {} {:?}", cue.read_string("number"), cue.read_string("label"));
  }
  return fmt::format("List        {}: {}{}\n", list.read_string("name"), playhead,
                     list.read_boolean("chasing") ? ", chasing" : "");
}

/// Free text is quoted and escaped, so that it cannot control the terminal.
std::string format_show_status(const boost::json::value& json) {
  ObjectReader status(json);
  if (!status.has_field("show")) return {};
  ObjectReader show(status.read_value("show"));
  ObjectReader performance(status.read_value("performance"));
  const auto name = performance.read_string("name");
  auto text = fmt::format(
      "Performance {}{}{}\nShow        {:?}, chase {}{}\n", performance.read_integer("number"),
      name.empty() ? "" : fmt::format(" {:?}", name),
      performance.read_boolean("running") ? "" : ", ended", show.read_string("name"),
      status.read_boolean("chase_armed") ? "armed" : "DISARMED",
      status.read_boolean("paused") ? ", PAUSED" : "");
  for (const auto& list : show.read_array("lists")) text += format_list(list);
  for (const auto& element : status.read_array("timecode")) {
    ObjectReader source(element);
    text += fmt::format("Timecode    {}: {} at {} fps, {}, from {}\n", source.read_string("source"),
                        source.read_string("position"), source.read_string("rate"),
                        source.read_string("state"), source.read_string("voter"));
  }
  return text;
}

}  // namespace

std::string format_reply(const Reply& reply, const Rig& rig) {
  if (reply.status == ReplyStatus::kUnconfirmed) return "unconfirmed. " + explain_reply(reply, rig);
  if (reply.status == ReplyStatus::kRefused) {
    // The voter's advice is to try another one, which the client has already done.
    return fmt::format(
        "refused ({}). {}", get_reason_code(reply.reason),
        reply.reason == RefusalReason::kNoQuorum
            ? fmt::format(
                  "No voter can reach a leader. Start or reconnect at least {} of the {} voters.",
                  (rig.voter_count / 2) + 1, rig.voter_count)
            : explain_reply(reply, rig));
  }
  std::string text = "acknowledged";
  if (!reply.cue_number.empty()) text += fmt::format(" cue {} of {}", reply.cue_number, reply.list);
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

std::string format_status(const NodeStatus& status, const Rig& rig) {
  auto text = fmt::format(
      "{}\n"
      "Cluster     {}\n"
      "Leader      {} ({} of {} voters healthy)\n{}"
      "Show frame  {} at {} fps\n"
      "Source      {}{}\n",
      format_surface_table(status, rig), describe_readiness(status),
      format_node(status.leader, rig), status.healthy_voters.count(), rig.voter_count,
      format_sinks(status, rig),
      status.show_frame ? std::to_string(status.show_frame->value) : "unknown",
      format_frame_rate(rig.frame_rate), rig.get_node_name(status.node),
      status.recovery_state ? fmt::format(" ({})", get_voter_state(status, status.node)) : "");
  text += format_verifying_players(status, rig) + format_show_status(status.json);
  for (const Alarm& alarm : status.read_alarms()) {
    text += fmt::format("\nALARM {}: {}\n", alarm.code, alarm.message);
  }
  return text;
}

std::string format_layers(const boost::json::value& json, const Rig& rig) {
  const auto name_width = compute_name_width("SURFACE", rig);
  const auto format_row = [&](const auto&... cells) {
    return fmt::format("{1:{0}}  {2:>5}  {3:>9}  {4:>9}  {5:>7}  {6:>5}  {7:7}  {8}\n", name_width,
                       cells...);
  };
  const auto format_seconds = [&](const boost::json::value& frames) {
    const auto time = rig.frame_rate.get_frame_start(ShowFrame(frames.to_number<std::int64_t>()));
    return fmt::format("{:.1f} s", time.time_since_epoch() / 1.0s);
  };
  const auto format_percentage = [](const boost::json::value& fraction) {
    return fmt::format("{:.0f}%", fraction.to_number<double>() * 100);
  };
  std::string rows;
  for (const auto& surface : json.at("surfaces").as_array()) {
    for (const auto& layer : surface.at("layers").as_array()) {
      const auto& remaining = layer.at("remaining_frames");
      const auto* asset = layer.at("asset").if_string();
      const auto* state = remaining == 0 ? "ended" : "playing";
      rows += format_row(
          std::string_view(surface.at("name").as_string()), layer.at("layer").to_number<int>(),
          format_seconds(layer.at("position_frames")),
          remaining.is_null() ? "loop" : format_seconds(remaining),
          format_percentage(layer.at("opacity")), format_percentage(layer.at("level")),
          layer.at("paused").as_bool() ? "paused" : state,
          asset != nullptr ? std::string_view(*asset) : "(unknown)");
    }
  }
  if (rows.empty()) return "Every layer is empty.\n";
  return format_row("SURFACE", "LAYER", "POSITION", "REMAINING", "OPACITY", "LEVEL", "STATE",
                    "CLIP") +
         rows;
}

std::string format_media_status(const ClusterStatus& status, const Rig& rig) {
  constexpr std::string_view kFirstHeading = "PLAYER";
  const auto name_width = compute_name_width(kFirstHeading, rig);
  const auto format_row = [&](const auto&... cells) {
    return fmt::format("{1:{0}}  {2:8.8}  {3:9}  {4:17}  {5:>7}  {6:>8} {7}\n", name_width,
                       cells...);
  };
  auto table =
      format_row(kFirstHeading, "VERSION", "PHASE", "PROGRESS", "DAMAGED", "REPAIRED", " STAGED");
  for (const auto player : rig.list_nodes(Role::kPlayer)) {
    if (rig.is_absent(player)) continue;
    const auto row = std::ranges::find(status.players, player, &PlayerMedia::player);
    if (row == status.players.end()) {
      table += fmt::format("{:{}}  no report\n", rig.get_node_name(player), name_width);
      continue;
    }
    const MediaStatus& media = row->status;
    std::string staged_versions;
    for (const auto version : media.staged_versions) {
      staged_versions += fmt::format(" {:.8}", format_media_version(version));
    }
    table += format_row(rig.get_node_name(player), format_media_version(media.version),
                        get_phase_name(media.phase), format_progress(media),
                        media.damaged_chunk_count, media.repaired_chunk_count, staged_versions);
  }
  const auto previous = status.previous_media_version;
  return fmt::format("{}\nActive    {}\nPrevious  {}\n", table,
                     format_media_version(status.media_version),
                     previous == MediaVersion() ? "none" : format_media_version(previous));
}

}  // namespace cuelock
