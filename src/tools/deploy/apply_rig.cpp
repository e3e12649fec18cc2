#include "deploy/apply_rig.h"

#include <fmt/format.h>

#include "api/staged_media.h"
#include "client/cue_file.h"
#include "client/text_format.h"
#include "config/endpoints.h"
#include "config/rig_layout.h"
#include "deploy/export_rig.h"
#include "deploy/rolling_restart.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

/// Covers an election.
constexpr Duration kRigChangeTimeout = 10s;

bool is_outdated(const ClusterConfig& config, NodeId endpoint, const LayoutState& state) {
  const NodeId node = find_assigned_node(config, config.hosts, endpoint).value_or(endpoint);
  const bool is_sole_sink = config.rig.is_sink(node) && !config.rig.has_sink_pairs();
  return state.table_hash != hash_node_table(config) ||
         (!is_sole_sink && state.view_hash != hash_surface_view(config, endpoint));
}

std::string summarize_differences(const std::vector<RigDifference>& differences) {
  constexpr std::string_view kEllipsis = "...";
  std::string text;
  for (const RigDifference& difference : differences)
    text += (text.empty() ? "" : "; ") + difference.description;
  if (text.size() <= kMaxRigDescriptionBytes) return text;
  return text.substr(0, text.rfind(' ', kMaxRigDescriptionBytes - kEllipsis.size()))
      .append(kEllipsis);
}

class RigApplier {
 public:
  RigApplier(const ClusterConfig& running, const RigPlan& plan, const RigDiff& diff,
             const ProgressHandler& report_progress)
      : running_(running), plan_(plan), diff_(diff), report_progress_(report_progress) {
    for (SurfaceId id; id.value < staged_.rig.surfaces.size(); ++id) {
      if (running_.rig.get_addressable_surfaces().contains(id)) continue;
      staged_.rig.surfaces[id.value].state = SurfaceState::kPending;
      adds_surfaces_ = true;
    }
    if (adds_surfaces_ && format_layout(staged_) != format_layout(running_)) ++staged_.rig.revision;
    target_.rig.revision = staged_.rig.revision;
    if (format_layout(target_) != format_layout(adds_surfaces_ ? staged_ : running_))
      ++target_.rig.revision;
  }

  /// Fails before anything has changed.
  [[nodiscard]] Result<> check_preconditions(bool may_restart_sole_sink) const {
    if (diff_.has_kind(kUnsupportedKind))
      return make_error("`rig apply` cannot make every change of this file");
    const Rig& rig = running_.rig;
    for (const auto& [endpoint, state] : fetch_layout_states(running_, list_core_endpoints())) {
      const std::string& name = get_endpoint(running_, endpoint).name;
      const bool is_sink =
          rig.is_sink(find_assigned_node(running_, running_.hosts, endpoint).value());
      if (!state && (adds_surfaces_ || (is_sink && !rig.has_sink_pairs())))
        return make_error("this change needs {}, which does not answer: {}", name,
                          state.error().message);
      if (is_sink && !rig.has_sink_pairs() && !may_restart_sole_sink &&
          is_outdated(target_, endpoint, *state)) {
        return make_error(
            "this change restarts the only sink, which blanks every surface for a moment; pass "
            "--restart-sink");
      }
    }
    return {};
  }

  Result<> apply_change() {
    return begin_change()
        .and_then([&] { return adds_surfaces_ ? stage_surfaces() : Result<>(); })
        .and_then([&] { return install_target(); })
        .and_then([&] { return restart_outdated(target_, list_core_endpoints()); })
        .and_then([&] { return update_show(); })
        .and_then(
            [&] { return log_change(target_, target_.rig.get_surfaces(SurfaceState::kRemoved)); })
        .and_then([&] { return finish_other_endpoints(); });
  }

 private:
  /// Those that run a voter or a sink.
  [[nodiscard]] std::vector<NodeId> list_core_endpoints() const {
    auto endpoints = running_.rig.list_voters_and_sinks();
    for (NodeId& node : endpoints) node = get_assigned_endpoint(running_, running_.hosts, node);
    return endpoints;
  }

  /// `installed` is the layout that the voters must have. Otherwise this entry would undo the
  /// entries of the command that has replaced it.
  [[nodiscard]] Result<> log_change(const ClusterConfig& installed, const SurfaceSet& absent,
                                    std::string description = {}) const {
    const auto current = fetch_running_config(installed);
    if (!current) return tl::unexpected(current.error());
    if (format_layout(*current) != format_layout(installed))
      return make_error("another `rig apply` has installed revision {}", current->rig.revision);
    // Before the staging has ended, a voter or a sink may lack the pending ids.
    const auto required_count = &installed == &running_
                                    ? running_.rig.get_addressable_surfaces().to_vector().size()
                                    : target_.rig.surfaces.size();
    const Request request{.request_id = generate_request_id(),
                          .console = "rig",
                          .command = RigChange{target_.rig.revision, target_.rig.surfaces.size(),
                                               absent, std::move(description), required_count}};
    const auto reply = ClusterClient(target_).submit_request(request, kRigChangeTimeout);
    if (is_acknowledged(reply)) return {};
    return make_error("the change was not logged: {}",
                      reply ? format_reply(*reply, target_.rig) : reply.error().message);
  }

  /// Those that leave, arrive, move or remain removed.
  [[nodiscard]] SurfaceSet get_absent_surfaces() const {
    const SurfaceSet unchanged = running_.rig.get_surfaces(SurfaceState::kPresent) &
                                 target_.rig.get_surfaces(SurfaceState::kPresent);
    return (target_.rig.get_all_surfaces() - unchanged) | diff_.moved_surfaces;
  }

  [[nodiscard]] Result<> begin_change() const {
    if (diff_.differences.empty()) return {};
    return log_change(running_, get_absent_surfaces(), summarize_differences(diff_.differences));
  }

  /// The voters come first and in order, so of two concurrent changes at most one passes them all.
  Result<> install_on_core(const ClusterConfig& config, bool needs_all) {
    const std::string layout = format_layout(config);
    for (const NodeId endpoint : list_core_endpoints()) {
      const MaintenanceClient client(config, endpoint);
      const auto& state = states_[endpoint] = client.install_layout(layout);
      if (!state && (needs_all || client.get_state()))
        return make_error("{}: {}", get_endpoint(config, endpoint).name, state.error().message);
    }
    return install_layout(config.directory, layout);
  }

  /// A spare or a former host may become a voter or a sink at any time, so it gets the ids too.
  Result<> stage_surfaces() {
    auto endpoints = running_.rig.list_voters_and_sinks();
    for (const NodeConfig& spare : running_.spares) endpoints.push_back(spare.id);
    return install_on_core(staged_, true).and_then([&] {
      states_.merge(fetch_layout_states(staged_, endpoints, format_layout(staged_)));
      return restart_outdated(staged_, endpoints).and_then([&] {
        return log_change(staged_, get_absent_surfaces());
      });
    });
  }

  Result<> install_target() {
    states_.clear();
    return install_on_core(target_, false).map([&] {
      const std::string layout = format_layout(target_);
      restart_moved_players(layout);
      auto endpoints = list_endpoint_ids(target_);
      std::erase_if(endpoints, [&](NodeId endpoint) { return states_.contains(endpoint); });
      states_.merge(fetch_layout_states(target_, endpoints, layout));
    });
  }

  /// A process that still answers at its former address starts at the new one, if its machine has
  /// that too. Otherwise it ends.
  void restart_moved_players(const std::string& layout) const {
    for (const NodeId player : running_.rig.list_nodes(Role::kPlayer)) {
      if (get_endpoint(running_, player).host == get_endpoint(target_, player).host) continue;
      const MaintenanceClient client(running_, player);
      if (client.install_layout(layout) && client.restart_process()) {
        std::ignore = poll_until(
            [&] { return MaintenanceClient(target_, player).get_state().has_value(); }, 2s);
      }
    }
  }

  /// Skips the endpoints that have not installed the layout.
  Result<> restart_outdated(const ClusterConfig& config, std::vector<NodeId> endpoints,
                            const SurfaceSet& blank_surfaces = {}) {
    std::erase_if(endpoints, [&](NodeId endpoint) {
      const auto& state = states_.at(endpoint);
      return !state || !is_outdated(config, endpoint, *state);
    });
    if (endpoints.empty()) return {};
    const Rig& rig = config.rig;
    const auto is_forced = [&](NodeId node) {
      if (rig.is_player(node)) return blank_surfaces.contains(rig.get_surface(node));
      return rig.is_voter(node) ? rig.voter_count == 1 : !rig.has_sink_pairs();
    };
    return restart_endpoints(config, std::move(endpoints), report_progress_, is_forced);
  }

  /// An added surface is out of service until the change is complete.
  [[nodiscard]] Result<> update_show() const {
    const ClusterClient client(target_);
    const auto status = client.wait_for_leader(kRigChangeTimeout);
    if (!status) return tl::unexpected(status.error());
    const auto waiting = status->out_of_service & target_.rig.get_surfaces(SurfaceState::kPresent);
    const bool has_added_surface = std::ranges::any_of(
        waiting.to_vector(), [&](SurfaceId id) { return target_.rig.surfaces[id.value].is_added; });
    if (!has_added_surface && !diff_.has_kind("group")) return {};
    auto file = fetch_loaded_show(target_);
    if (!file) return tl::unexpected(file.error());
    RigDiff diff{.target = target_};
    if (auto result = compare_show(plan_, file->show, diff); !result) return result;
    const auto reply = client.load_show(
        format_show(file->show, load_name_index(target_).get_rig(), file->base_revision),
        kRigChangeTimeout);
    if (!is_acknowledged(reply)) {
      return make_error("the show was not updated: {}",
                        reply ? format_reply(*reply, target_.rig) : reply.error().message);
    }
    report_progress_("Updated the loaded show.");
    return {};
  }

  /// A failure here affects only one host, so the others proceed.
  Result<> finish_other_endpoints() {
    const auto status = ClusterClient(target_).wait_for_leader(kRigChangeTimeout);
    if (!status) return tl::unexpected(status.error());
    const auto core_endpoints = list_core_endpoints();
    SurfaceSet blank_surfaces;
    status->out_of_service.visit_members([&](SurfaceId id) {
      if (!status->surfaces.at(id.value).on_air) blank_surfaces.insert(id);
    });
    std::vector<std::string> failures;
    for (const auto& [endpoint, state] : states_) {
      const std::string& name = get_endpoint(target_, endpoint).name;
      const bool is_arriving =
          target_.rig.is_player(endpoint) &&
          (blank_surfaces | diff_.moved_surfaces).contains(target_.rig.get_surface(endpoint));
      if (state && std::ranges::count(core_endpoints, endpoint) == 0) {
        if (const auto result = restart_outdated(target_, {endpoint}, blank_surfaces); !result)
          failures.push_back(result.error().message);
      } else if (state || target_.rig.is_absent(endpoint)) {
        continue;
      } else if (is_arriving) {
        report_progress_(fmt::format("Start {} on {}: cuelock node DIR {}", name,
                                     get_endpoint(target_, endpoint).host,
                                     target_.get_process_name(endpoint)));
      } else {
        failures.push_back(state.error().message);
      }
    }
    if (!failures.empty()) {
      return make_error("revision {} is in effect, but some processes lack it:\n  {}",
                        target_.rig.revision, fmt::join(failures, "\n  "));
    }
    report_progress_(fmt::format("The rig has revision {}.", target_.rig.revision));
    return {};
  }

  const ClusterConfig& running_;
  const RigPlan& plan_;
  const RigDiff& diff_;
  const ProgressHandler& report_progress_;
  ClusterConfig target_ = diff_.target;
  /// `target_` with the added surfaces as pending.
  ClusterConfig staged_ = diff_.target;
  bool adds_surfaces_ = false;
  /// The replies to the last installation.
  LayoutStates states_;
};

}  // namespace

Result<> apply_rig(const ClusterConfig& running, const RigPlan& plan, const RigDiff& diff,
                   bool may_restart_sole_sink, const ProgressHandler& report_progress) {
  RigApplier applier(running, plan, diff, report_progress);
  if (const auto result = applier.check_preconditions(may_restart_sole_sink); !result)
    return make_error("{}. Nothing was changed.", result.error().message);
  if (const auto result = applier.apply_change(); !result)
    return make_error("{}\nRun this command again to complete the change.", result.error().message);
  return {};
}

}  // namespace cuelock
