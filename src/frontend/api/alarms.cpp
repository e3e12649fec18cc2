#include "api/alarms.h"

#include <fmt/format.h>

#include <set>

#include "api/reply_json.h"
#include "api/show_alarms.h"
#include "api/sink_status.h"
#include "api/surface_json.h"

namespace cuelock {
namespace {

bool is_recovering(const ClusterStatus& status) {
  return status.recovery_state.value_or(RecoveryState::kAdmitted) != RecoveryState::kAdmitted;
}

void add_voter_alarm(const ClusterStatus& status, NodeId node, const Rig& rig,
                     std::vector<Alarm>& alarms) {
  if (!status.leader) {
    auto message = fmt::format(
        "{} knows no leader, so new cues are refused; released cues keep playing. Start or "
        "reconnect at least {} of the {} voters.",
        rig.get_node_name(node), (rig.voter_count / 2) + 1, rig.voter_count);
    if (is_recovering(status) && status.cue_log_failing) {
      message +=
          " This voter is recovering, and may be waiting for the sink's cue log. Clear the alarm "
          "cue_log_failing first: `cuelock recover` can lose the cues that only the sink has.";
    } else if (is_recovering(status)) {
      message +=
          " This voter is recovering, so an election may need more. If the other voters cannot "
          "be started, or already run, use `cuelock recover`.";
    }
    alarms.push_back({"no_quorum", std::move(message)});
    return;
  }
  std::vector<std::string> names;
  for (const auto voter : rig.list_nodes(Role::kVoter)) {
    if (!status.healthy_voters[voter.value]) names.push_back(rig.get_node_name(voter));
  }
  if (names.empty()) return;
  alarms.push_back({"voter_unhealthy",
                    fmt::format("Unreachable or behind the leader: {}. Check each voter's process, "
                                "disk and network link.",
                                fmt::join(names, ", "))});
}

Alarm make_cue_log_alarm(const ClusterStatus& status, NodeId node, const Rig& rig) {
  // The sink reads its log only when it starts. After a write error, a restart could lose entries.
  const bool may_block_election =
      !status.leader && (rig.is_sink(node) ? !status.presenting : is_recovering(status));
  if (may_block_election) {
    return {"cue_log_failing",
            "The sink cannot read or write its copy of the cue log, which the voters may need. If "
            "its log reports a read error, repair its disk and restart the sink now. Otherwise "
            "keep it running, and free space on its disk."};
  }
  return {"cue_log_failing",
          "The sink cannot store its copy of the cue log; playback is not affected. Free space on "
          "the sink's disk or replace it. If its log reports a read error, restart the sink after "
          "the show, or now if a voter's alarm advises that."};
}

Alarm make_dark_alarm(const SurfaceSet& dark, const ClusterStatus& status, const Rig& rig) {
  SurfaceSet without_sink = rig.has_sink_pairs() ? dark : SurfaceSet();
  for (const SinkHealth& health : status.sinks) {
    if (health.is_working())
      without_sink = without_sink - rig.get_pair_surfaces(rig.get_pair(health.sink));
  }
  const SurfaceSet without_player = dark - without_sink;
  const auto describe_cause = [&](std::string_view cause, const SurfaceSet& surfaces) {
    return surfaces.empty()
               ? ""
               : fmt::format("{} for {}. ", cause, format_surfaces(surfaces.to_vector(), rig));
  };
  return {"surface_dark",
          fmt::format("{}{}Cues that address a dark surface are refused. Restart the {} or run "
                      "`cuelock surface disable NAME`.",
                      describe_cause("No sink is working", without_sink),
                      describe_cause("No player is working", without_player),
                      without_player.empty() ? "sinks" : "players")};
}

void add_surface_alarms(const ClusterStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  const auto find_surfaces = [&](auto is_affected) {
    SurfaceSet surfaces;
    for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
      if (is_affected(status.surfaces[id.value])) surfaces.insert(id);
    }
    return surfaces - status.out_of_service;
  };
  const auto add_alarm = [&](std::string_view code, auto is_affected,
                             fmt::format_string<std::string> message_format) {
    const auto surfaces = find_surfaces(is_affected).to_vector();
    if (surfaces.empty()) return;
    alarms.push_back({code, fmt::format(message_format, format_surfaces(surfaces, rig))});
  };
  if (const auto dark = find_surfaces(std::mem_fn(&SurfaceStatus::dark)); !dark.empty())
    alarms.push_back(make_dark_alarm(dark, status, rig));
  add_alarm(
      "surface_blocks_cues", [](const auto& surface) { return surface.blocks_cues; },
      "No player of {} receives the cues or can load their media, so the surface counts as dark. "
      "Check "
      "the players' network links and media.");
  add_alarm(
      "content_differs", [](const auto& surface) { return surface.content_differs; },
      "The players of {} render different content, so a takeover would be visible. Compare their "
      "media files.");
}

void add_standby_alarm(const ClusterStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  SurfaceSet surfaces;
  std::vector<NodeId> players;
  for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
    const SurfaceStatus& surface = status.surfaces[id.value];
    if (status.out_of_service.contains(id) || surface.dark || surface.standby) continue;
    surfaces.insert(id);
    for (const NodeId player : {rig.get_player(id, 0), rig.get_player(id, 1)}) {
      if (player != surface.on_air) players.push_back(player);
    }
  }
  if (players.empty()) return;
  alarms.push_back({"no_standby", fmt::format("No standby is ready for {}. Start or reconnect {}.",
                                              format_surfaces(surfaces.to_vector(), rig),
                                              format_players(players, rig))});
}

void add_media_alarms(const ClusterStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  const auto add_alarm = [&](std::string_view code, MediaPhase phase,
                             fmt::format_string<std::string> message_format) {
    std::vector<NodeId> players;
    for (const auto& [player, media] : status.players) {
      if (media.phase == phase) players.push_back(player);
    }
    if (players.empty()) return;
    alarms.push_back({code, fmt::format(message_format, format_players(players, rig))});
  };
  add_alarm("media_missing", MediaPhase::kMissing,
            "The active media version is not staged for {}, which cannot go on air. Run `cuelock "
            "media push` if they do not fetch it, or `cuelock media rollback`.");
  add_alarm("media_damaged", MediaPhase::kRepairing,
            "Damaged media is being repaired on {}. If this persists, no other player has an "
            "intact copy: stage the version again.");
}

void add_link_alarm(const ClusterStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  std::vector<std::string> links;
  for (const auto& [sender, receiver] : status.failed_links)
    links.push_back(rig.get_node_name(sender) + " to " + rig.get_node_name(receiver));
  if (links.empty()) return;
  alarms.push_back({"link_down", fmt::format("No datagram passes from {}. Check the switches and "
                                             "firewalls between these hosts.",
                                             fmt::join(links, ", from "))});
}

void add_network_alarms(const ClusterStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  for (std::size_t index = 0; index < status.networks.size(); ++index) {
    const auto& nodes = status.networks[index].down_nodes;
    if (nodes.empty()) continue;
    alarms.push_back(
        {"network_down",
         fmt::format("Network {} is down, in one or both directions, for {}; the other network "
                     "carries the show. Check the cables and the switch of network {}.",
                     index + 1, format_players(nodes, rig), index + 1)});
  }
}

std::string describe_misses(const std::vector<CueMiss>& cues, const Rig& rig) {
  std::vector<std::string> descriptions;
  descriptions.reserve(cues.size());
  for (const auto& cue : cues) descriptions.push_back(describe_miss(cue, rig));
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

void add_miss_alarms(const RecentMisses& misses, const Rig& rig, std::vector<Alarm>& alarms) {
  if (!misses.cues.empty()) {
    alarms.push_back(
        {"cue_missed",
         fmt::format("Cues that were not shown on their frames: {}. The last: {}. Each is in "
                     "effect once the picture returns, so do not fire it again.",
                     misses.count, describe_misses(misses.cues, rig))});
  }
  if (!misses.unverified_cues.empty()) {
    alarms.push_back(
        {"cue_unverified",
         fmt::format("Cues that may have missed their frames when the sink lost power and its "
                     "disk: {}. The last: {}. Each is in effect, so do not fire it again.",
                     misses.unverified_count, describe_misses(misses.unverified_cues, rig))});
  }
}

void add_mute_alarm(MuteState mute, std::vector<Alarm>& alarms) {
  if (mute == MuteState::kRequested) {
    alarms.push_back(
        {"muted",
         "Every output is black, and playback continues behind the mute. If a panic caused it, "
         "repeat the panic until it is acknowledged. Only then run `cuelock restore`."});
  } else if (mute == MuteState::kOrderUnknown) {
    alarms.push_back(
        {"muted_order_unknown",
         "Every output is black. A node has stalled, so it is unknown whether a mute or "
         "a panic came before or after the last restore or cue. Check what is playing, "
         "then run `cuelock restore`."});
  } else if (mute == MuteState::kAfterRestart) {
    alarms.push_back(
        {"muted_after_restart",
         "The whole rig has restarted, so every output is black. Run `cuelock restore` "
         "to resume the show. For a new one, first run `cuelock panic` and `cuelock "
         "performance start`."});
  }
}

std::string explain_failed_go(const Reply& reply, const Rig& rig) {
  const auto cue = reply.cue_number.empty() ? "" : fmt::format(", for cue {},", reply.cue_number);
  if (reply.status == ReplyStatus::kUnconfirmed) {
    return fmt::format(
        "The last GO{} is unconfirmed: it may have fired, or may still fire. Check the outputs and "
        "the playhead before you send another.",
        cue);
  }
  if (!is_final(reply.reason)) {
    return fmt::format(
        "The last GO{} was refused by this voter ({}). Only a retry or a copy on another voter can "
        "have fired it. Check the playhead on a ready voter before you send another.",
        cue, get_reason_code(reply.reason));
  }
  return fmt::format(
      "The last GO{} was refused ({}) and will not fire later; the playhead has not moved. {}", cue,
      get_reason_code(reply.reason), explain_reply(reply, rig));
}

void add_show_alarms(const ShowStatus& status, const Rig& rig, std::vector<Alarm>& alarms) {
  if (const auto& go = status.refused_go)
    alarms.push_back({"go_refused", explain_failed_go(go->reply, rig)});
  for (std::size_t index = 0; index < status.lists.size(); ++index) {
    if (!status.lists[index].rate_mismatch) continue;
    const auto& list = status.show->lists.at(index);
    alarms.push_back(
        {"timecode_rate_mismatch",
         fmt::format("The timecode source {} does not run at the {} fps of the list {}, "
                     "so cues may be off by a frame or drift. Set the source to that "
                     "rate, or correct the show file and load it.",
                     list.timecode_source, get_rate_name(list.timecode_rate), list.name)});
  }
  std::ranges::move(list_control_alarms(status, rig), std::back_inserter(alarms));
}

/// A voter without the manifest knows only the index.
std::string format_asset(AssetId asset, const std::vector<Asset>& assets) {
  return asset.value < assets.size() ? fmt::format("{:?}", assets[asset.value].name)
                                     : fmt::format("the asset with index {}", asset.value);
}

}  // namespace

std::string describe_missing_assets(const Show& show, const MediaSwitch& media,
                                    const std::vector<Asset>& assets) {
  constexpr std::size_t kMaxNamedAssetCount = 4;
  std::set<AssetId> missing_assets;
  std::vector<std::string> descriptions;
  for (const CueList& list : show.lists) {
    for (const ShowCue& cue : list.cues) {
      for (const Action& action : cue.actions) {
        const std::int64_t frame_count = media.get_frame_count(action.asset);
        if (action.type != ActionType::kPlay || action.position_frames < frame_count) continue;
        if (!missing_assets.insert(action.asset).second ||
            descriptions.size() == kMaxNamedAssetCount)
          continue;
        descriptions.push_back(
            fmt::format("{}{} (cue {} of {})",
                        frame_count == 0 ? "" : fmt::format("frame {} of ", action.position_frames),
                        format_asset(action.asset, assets), cue.number, list.name));
      }
    }
  }
  if (missing_assets.size() > kMaxNamedAssetCount) {
    descriptions.back() += fmt::format(" and {} more", missing_assets.size() - kMaxNamedAssetCount);
  }
  return fmt::to_string(fmt::join(descriptions, ", "));
}

std::optional<Alarm> find_asset_alarm(const Show& show, const MediaSwitch& media,
                                      const std::vector<Asset>& assets) {
  const auto missing_assets = describe_missing_assets(show, media, assets);
  if (missing_assets.empty()) return std::nullopt;
  return Alarm{
      kShowAssetMissingCode,
      fmt::format("The active media version lacks {}, so those cues are refused. Run `cuelock "
                  "media activate` for the show's version, or `cuelock show load FILE`.",
                  missing_assets)};
}

std::string describe_miss(const CueMiss& cue, const Rig& rig) {
  auto name = fmt::format("request {:?}", cue.request_id);
  if (cue.request_id.empty()) {
    name = cue.cue_number.empty() ? fmt::format("log entry {}", cue.log_index.value)
                                  : fmt::format("cue {} of {}", cue.cue_number, cue.list);
  }
  return fmt::format("{} at frame {} on {}", name, cue.frame.value,
                     format_surfaces(cue.surfaces.to_vector(), rig));
}

std::vector<Alarm> list_alarms(const ClusterStatus& status, NodeId node, const Rig& rig,
                               const std::optional<Alarm>& asset_alarm) {
  std::vector<Alarm> alarms;
  add_voter_alarm(status, node, rig, alarms);
  // Surface states come from the sink, so they are stale unless it is presenting.
  if (status.presenting) {
    add_surface_alarms(status, rig, alarms);
    add_standby_alarm(status, rig, alarms);
    add_media_alarms(status, rig, alarms);
  } else if (rig.is_sink(node)) {
    alarms.push_back({"sink_not_presenting",
                      "The sink is waiting for the show time or the cue log. Start or reconnect "
                      "the voters."});
  } else {
    alarms.push_back({"sink_unreachable",
                      fmt::format("{} has no report that the sink is presenting, so new cues "
                                  "cannot run. Check the sink's process and network link.",
                                  rig.get_node_name(node))});
  }
  add_link_alarm(status, rig, alarms);
  add_network_alarms(status, rig, alarms);
  std::ranges::move(list_pair_alarms(status, node, rig), std::back_inserter(alarms));
  if (status.feed_stalled) {
    alarms.push_back({"sink_feed_stalled",
                      "The sink hears the leader but receives no log entries, so new cues cannot "
                      "run. Check the MTU of its network link with `cuelock preflight`."});
  }
  if (status.frame_log_failing) {
    alarms.push_back({"frame_log_failing",
                      "The sink is dropping ticks from its frame log; playback is not affected. "
                      "Free space on the sink's disk or replace it." +
                          name_failing_sinks(status, rig, &SinkHealth::frame_log_failing)});
  }
  if (status.cue_log_failing) {
    alarms.emplace_back(make_cue_log_alarm(status, node, rig)).message +=
        name_failing_sinks(status, rig, &SinkHealth::cue_log_failing);
  }
  add_miss_alarms(status.misses, rig, alarms);
  add_mute_alarm(status.mute, alarms);
  if (status.show) add_show_alarms(*status.show, rig, alarms);
  if (asset_alarm) alarms.push_back(*asset_alarm);
  return alarms;
}

}  // namespace cuelock
