#include "deploy/rig_diff.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/staged_media.h"
#include "config/endpoints.h"
#include "config/rig_layout.h"
#include "deploy/export_rig.h"
#include "maintenance/host_inspection.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

bool has_same_host(const NodeConfig& left, const NodeConfig& right) {
  return boost::iequals(left.host, right.host);
}

class LayoutComparer {
 public:
  LayoutComparer(const ClusterConfig& running, const RigPlan& plan)
      : planned_(plan.config), paired_surfaces_(plan.paired_surfaces), diff_{.target = running} {
    apply_host_table(target_, {});
  }

  RigDiff compare_layouts() && {
    compare_settings();
    compare_fixed_endpoints();
    const auto ids = match_surfaces();
    for (SurfaceId id; id.value < target_.rig.surfaces.size(); ++id) {
      Surface& surface = target_.rig.surfaces[id.value];
      if (std::ranges::count(ids, std::optional(id)) > 0 || surface.state == SurfaceState::kRemoved)
        continue;
      surface.state = SurfaceState::kRemoved;
      add_difference("remove", surface.name, "remove the surface " + surface.name);
    }
    for (SurfaceId index; index.value < ids.size(); ++index) {
      if (const auto id = ids[index.value]) {
        compare_surface(index, *id);
      } else {
        add_surface(index);
      }
    }
    return std::move(diff_);
  }

 private:
  void add_difference(std::string_view kind, std::string name, std::string description) {
    diff_.differences.push_back({std::string(kind), std::move(name), std::move(description)});
  }

  void require_equal(const std::string& name, const auto& running, const auto& planned) {
    if (running == planned) return;
    add_difference(kUnsupportedKind, name,
                   fmt::format("change {} from {} to {}", name, running, planned));
  }

  void compare_settings() {
    const Rig& running = target_.rig;
    const Rig& planned = planned_.rig;
    require_equal("the number of voters", running.voter_count, planned.voter_count);
    require_equal("the number of sinks", running.sink_count, planned.sink_count);
    require_equal("frame_rate", format_frame_rate(running.frame_rate),
                  format_frame_rate(planned.frame_rate));
    require_equal("lead_frames", running.lead_frames, planned.lead_frames);
    require_equal("render_window_us", running.render_window / 1us, planned.render_window / 1us);
    require_equal("decode_us", target_.decode_us, planned_.decode_us);
    require_equal("split_player_cores", target_.split_player_cores, planned_.split_player_cores);
    require_equal("verify_mb_per_second", target_.verify_rate / kMegabyte,
                  planned_.verify_rate / kMegabyte);
    require_equal("repair_mb_per_second", target_.repair_rate / kMegabyte,
                  planned_.repair_rate / kMegabyte);
    require_equal("frame_log_budget_mb", target_.frame_log_budget_bytes / kMegabyte,
                  planned_.frame_log_budget_bytes / kMegabyte);
    require_equal("the use of tls", target_.tls.has_value(), planned_.tls.has_value());
    if (hash_control(target_) != hash_control(planned_))
      add_difference(kUnsupportedKind, "control", "change the table control");
  }

  /// The voters, the sinks and the spares.
  void compare_fixed_endpoints() {
    require_equal("the number of spares", target_.spares.size(), planned_.spares.size());
    for (const NodeConfig& planned : list_endpoints(planned_)) {
      if (planned_.rig.is_player(planned.id)) continue;
      const auto running = find_endpoint(target_, planned.name);
      if (!running) {
        add_difference(kUnsupportedKind, planned.name, "add " + planned.name);
      } else if (has_same_host(*running, planned)) {
        compare_attributes(planned, get_target_endpoint(running->id));
      } else {
        require_equal("the address of " + planned.name, running->host, planned.host);
      }
    }
  }

  NodeConfig& get_target_endpoint(NodeId id) {
    return is_spare(id) ? target_.spares.at(id - kFirstSpareId)
                        : target_.nodes.at(target_.get_endpoint_index(id));
  }

  /// The first network keeps a node reachable while its second address changes.
  void compare_attributes(const NodeConfig& planned, NodeConfig& endpoint) {
    for (const auto& [key, member] : {std::pair("second_address", &NodeConfig::second_host),
                                      std::pair("rack", &NodeConfig::rack)}) {
      if (boost::iequals(endpoint.*member, planned.*member)) continue;
      add_difference("change", endpoint.name,
                     fmt::format("change the {} of {} from {:?} to {:?}", key, endpoint.name,
                                 endpoint.*member, planned.*member));
      endpoint.*member = planned.*member;
    }
  }

  /// For each planned surface, its running id.
  [[nodiscard]] std::vector<std::optional<SurfaceId>> match_surfaces() {
    std::vector<std::optional<SurfaceId>> ids(planned_.rig.surfaces.size());
    SurfaceSet unmatched = target_.rig.get_all_surfaces();
    const auto match_by = [&](const auto& is_match) {
      for (SurfaceId index; index.value < ids.size(); ++index) {
        unmatched.visit_members([&](SurfaceId id) {
          if (!ids[index.value] && is_match(index, id)) ids[index.value] = id;
        });
        if (const auto id = ids[index.value]) unmatched.erase(*id);
      }
    };
    match_by([&](SurfaceId index, SurfaceId id) {
      return target_.rig.surfaces[id.value].name == planned_.rig.surfaces[index.value].name;
    });
    match_by([&](SurfaceId index, SurfaceId id) {
      return std::ranges::count(target_.rig.surfaces[id.value].former_names,
                                planned_.rig.surfaces[index.value].name) > 0;
    });
    match_by([&](SurfaceId index, SurfaceId id) {
      return std::ranges::all_of(std::array{0U, 1U}, [&](std::size_t slot) {
        return has_same_host(target_.get_node(target_.rig.get_player(id, slot)),
                             planned_.get_node(planned_.rig.get_player(index, slot)));
      });
    });
    return ids;
  }

  void check_unused_name(const std::string& name, std::optional<SurfaceId> owner) {
    for (SurfaceId id; id.value < target_.rig.surfaces.size(); ++id) {
      const Surface& other = target_.rig.surfaces[id.value];
      if (id == owner || std::ranges::count(other.former_names, name) == 0) continue;
      add_difference(kUnsupportedKind, name,
                     fmt::format("reuse the name {}, which still denotes {}", name, other.name));
    }
  }

  void compare_surface(SurfaceId index, SurfaceId id) {
    const Surface& planned = planned_.rig.surfaces[index.value];
    Surface& surface = target_.rig.surfaces[id.value];
    const std::string& name = planned.name;
    if (surface.name != name) {
      check_unused_name(name, id);
      add_difference("rename", name,
                     fmt::format("rename the surface {} to {}", surface.name, name));
      if (std::ranges::count(surface.former_names, surface.name) == 0)
        surface.former_names.push_back(surface.name);
      surface.name = name;
    }
    if (surface.state == SurfaceState::kRemoved)
      add_difference("return", name, "return the surface " + name);
    if (surface.state == SurfaceState::kPending)
      add_difference("add", name, "add the surface " + name);
    surface.state = SurfaceState::kPresent;
    if (std::exchange(surface.optional, planned.optional) != planned.optional)
      add_difference("change", name,
                     fmt::format("set optional = {} on {}", planned.optional, name));
    require_equal("output_delay_frames of " + name, surface.output_delay_frames,
                  planned.output_delay_frames);
    if (paired_surfaces_.contains(index))
      require_equal("the sink pair of " + name, surface.pair, planned.pair);
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      const NodeConfig& planned_player = planned_.get_node(planned_.rig.get_player(index, slot));
      NodeConfig& player = get_target_endpoint(target_.rig.get_player(id, slot));
      player.name = planned_player.name;
      if (has_same_host(player, planned_player)) {
        compare_attributes(planned_player, player);
        continue;
      }
      add_difference(
          "move", player.name,
          fmt::format("move {} from {} to {}", player.name, player.host, planned_player.host));
      set_address(planned_player, player);
      diff_.moved_surfaces.insert(id);
    }
  }

  /// The running processes of that host keep their ports.
  void set_address(const NodeConfig& planned, NodeConfig& player) const {
    const auto endpoints = list_endpoints(target_);
    const auto uses_port = [&](const NodeConfig& other) {
      return has_same_host(other, planned) && other.cluster_port == player.cluster_port;
    };
    player.cluster_port = kDefaultClusterPort;
    while (std::ranges::any_of(endpoints, uses_port)) player.cluster_port += kPortStride;
    player.host = planned.host;
    player.second_host = planned.second_host;
    player.rack = planned.rack;
  }

  void add_surface(SurfaceId index) {
    Rig& rig = target_.rig;
    Surface surface = planned_.rig.surfaces[index.value];
    check_unused_name(surface.name, std::nullopt);
    if (rig.surfaces.size() == kMaxSurfaceCount) {
      add_difference(kUnsupportedKind, surface.name,
                     fmt::format("add {}, beyond {} present and removed surfaces", surface.name,
                                 kMaxSurfaceCount));
      return;
    }
    add_difference("add", surface.name, "add the surface " + surface.name);
    surface.is_added = true;
    surface.pair = std::min(surface.pair, rig.get_pair_count() - 1);
    std::array<NodeConfig, kSlotCount> players;
    const SurfaceId id(rig.surfaces.size());
    const auto offset = static_cast<std::ptrdiff_t>(rig.get_player(id, 0).value);
    rig.surfaces.push_back(std::move(surface));
    for (std::size_t slot = 0; slot < kSlotCount; ++slot)
      players.at(slot) = make_default_node(rig, rig.get_player(id, slot));
    target_.nodes.insert(target_.nodes.begin() + offset, players.begin(), players.end());
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      set_address(planned_.get_node(planned_.rig.get_player(index, slot)),
                  get_target_endpoint(rig.get_player(id, slot)));
    }
  }

  const ClusterConfig& planned_;
  const SurfaceSet paired_surfaces_;
  RigDiff diff_;
  ClusterConfig& target_ = diff_.target;
};

std::vector<std::string> list_addressing_cues(const Show& show, SurfaceId surface) {
  const auto addresses_surface = [&](const Action& action) {
    return action.surfaces.contains(surface);
  };
  std::vector<std::string> cues;
  for (const CueList& list : show.lists) {
    for (const ShowCue& cue : list.cues) {
      if (std::ranges::any_of(cue.actions, addresses_surface))
        cues.push_back(fmt::format("{}/{}", list.name, cue.number));
    }
  }
  return cues;
}

/// Removed members count neither in the file nor in the show.
Result<> compare_groups(const std::vector<RigGroup>& definitions, Show& show, RigDiff& diff) {
  const SurfaceSet present = diff.target.rig.get_surfaces(SurfaceState::kPresent);
  ShowNames names(diff.target.rig);
  auto& groups = show.surface_groups;
  std::erase_if(groups, [&](const SurfaceGroup& group) {
    if ((group.surfaces & present).empty() ||
        std::ranges::count(definitions, group.name, &RigGroup::name) > 0)
      return false;
    diff.differences.push_back({"group", group.name, "remove the group " + group.name});
    return true;
  });
  for (const auto& [name, surface_names] : definitions) {
    const auto surfaces = names.find_surfaces(surface_names);
    if (!surfaces) return make_error("the group {}: {}", name, surfaces.error().message);
    const SurfaceGroup planned{name, *surfaces, names.join_surface_names(surface_names)};
    if (auto result = names.add_group(planned); !result) return result;
    const auto loaded = std::ranges::find(groups, name, &SurfaceGroup::name);
    if (loaded == groups.end()) {
      diff.differences.push_back({"group", name, "add the group " + name});
      groups.push_back(planned);
    } else if ((loaded->surfaces & present) != (*surfaces & present)) {
      diff.differences.push_back({"group", name, "change the members of the group " + name});
      *loaded = planned;
    }
  }
  return {};
}

}  // namespace

RigDiff compare_layouts(const ClusterConfig& running, const RigPlan& plan) {
  RigDiff diff = LayoutComparer(running, plan).compare_layouts();
  apply_host_table(diff.target, running.hosts);
  return diff;
}

Result<> compare_show(const RigPlan& plan, Show& show, RigDiff& diff) {
  const NameIndex names = load_name_index(diff.target);
  for (RigDifference& difference : diff.differences) {
    if (difference.kind == "remove")
      difference.cues = list_addressing_cues(show, names.find_surface(difference.name).value());
  }
  if (!plan.group_definitions) return {};
  if (auto result = compare_groups(*plan.group_definitions, show, diff); !result) return result;
  if (const auto parsed = parse_show(format_show(show, names.get_rig()), names.get_rig());
      !parsed) {
    diff.differences.push_back({std::string(kUnsupportedKind), "groups",
                                "invalidate the loaded show: " + parsed.error().message});
  }
  return {};
}

Result<RigDiff> compare_rig(const ClusterConfig& running, const RigPlan& plan) {
  RigDiff diff = compare_layouts(running, plan);
  if (diff.has_kind(kUnsupportedKind)) return diff;
  return preview_layout(running, format_layout(diff.target))
      .and_then([&](ClusterConfig target) {
        diff.target = std::move(target);
        return fetch_loaded_show(diff.target);
      })
      .and_then([&](ShowFile file) { return compare_show(plan, file.show, diff); })
      .map([&] { return std::move(diff); });
}

}  // namespace cuelock
