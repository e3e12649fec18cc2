#include "deploy/export_rig.h"

#include <fmt/format.h>

#include <atomic>
#include <set>
#include <sstream>
#include <thread>

#include "api/staged_media.h"
#include "client/cluster_client.h"
#include "config/endpoints.h"
#include "config/rig_layout.h"
#include "maintenance/maintenance_client.h"
#include "parsing/table_reader.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

constexpr std::size_t kLayoutThreadCount = 32;
constexpr auto kStructuralKeys = std::to_array<std::string_view>(
    {"version", "cluster_id", "profile", "rig_revision", "surfaces", "nodes", "spares"});

std::string format_name_array(const auto& names) {
  return fmt::format("[{:?}]", fmt::join(names, ", "));
}

class RigFormatter {
 public:
  explicit RigFormatter(const ClusterConfig& config) : config_(config), rig_(config.rig) {
    // The name of a spare derives from that of its host.
    for (const NodeConfig& spare : config.spares) add_host(spare);
    for (const NodeId node : rig_.list_nodes()) {
      if (!is_removed(node)) add_host(get_endpoint(config, node));
    }
  }

  [[nodiscard]] std::string format_nodes() const {
    auto text =
        fmt::format("version = {}\nvoters = {}\nsinks = {}\n", kRigFileVersion,
                    format_hosts(rig_.list_nodes(Role::kVoter)), format_hosts(rig_.list_sinks()));
    auto spares = list_endpoint_ids(config_);
    std::erase_if(spares, std::not_fn(is_spare));
    if (!spares.empty()) text += fmt::format("spares = {}\n", format_hosts(spares));
    if (const auto risks = list_risks(); !risks.empty())
      text += fmt::format("accepted_risks = {}\n", format_name_array(risks));
    return text;
  }

  [[nodiscard]] std::string format_surfaces() const {
    std::string text = "\n[hosts]\n" + host_lines_;
    for (SurfaceId id; id.value < rig_.surfaces.size(); ++id) {
      const Surface& surface = rig_.surfaces[id.value];
      if (surface.state == SurfaceState::kRemoved) continue;
      text += fmt::format("\n[[surfaces]]\nname = {:?}\nplayers = {}\n", surface.name,
                          format_hosts({rig_.get_player(id, 0), rig_.get_player(id, 1)}));
      if (surface.optional) text += "optional = true\n";
      if (surface.output_delay_frames != 0)
        text += fmt::format("output_delay_frames = {}\n", surface.output_delay_frames);
      if (rig_.get_pair_count() > 1) text += fmt::format("pair = {}\n", surface.pair);
    }
    return text;
  }

  [[nodiscard]] std::string format_group(const SurfaceGroup& group) const {
    std::vector<std::string> names;
    (group.surfaces - rig_.get_surfaces(SurfaceState::kRemoved)).visit_members([&](SurfaceId id) {
      names.push_back(rig_.surfaces[id.value].name);
    });
    if (names.empty()) return {};
    if (group.surface_names == kAllSurfacesName) names = {std::string(kAllSurfacesName)};
    return fmt::format("\n[[groups]]\nname = {:?}\nsurfaces = {}\n", group.name,
                       format_name_array(names));
  }

 private:
  [[nodiscard]] bool is_removed(NodeId node) const {
    return rig_.is_player(node) &&
           rig_.surfaces[rig_.get_surface(node).value].state == SurfaceState::kRemoved;
  }

  void add_host(const NodeConfig& endpoint) {
    const std::string name = config_.get_process_name(endpoint.id);
    if (!host_names_.emplace(endpoint.host, name).second) return;
    const auto second_address = endpoint.second_host.empty()
                                    ? ""
                                    : fmt::format("second_address = {:?}, ", endpoint.second_host);
    host_lines_ += fmt::format("{} = {{ address = {:?}, {}rack = {:?} }}\n", name, endpoint.host,
                               second_address, endpoint.rack);
  }

  [[nodiscard]] std::string format_hosts(const std::vector<NodeId>& endpoints) const {
    std::vector<std::string> names;
    names.reserve(endpoints.size());
    for (const NodeId id : endpoints)
      names.push_back(host_names_.at(get_endpoint(config_, id).host));
    return format_name_array(names);
  }

  [[nodiscard]] std::set<std::string_view> list_risks() const {
    const auto get_rack = [&](NodeId node) { return get_endpoint(config_, node).rack; };
    std::set<std::string_view> risks;
    std::map<std::string, std::size_t> voter_counts;
    for (const NodeId node : rig_.list_nodes()) {
      if (rig_.is_voter(node)) {
        if (2 * ++voter_counts[get_rack(node)] > rig_.voter_count) risks.insert(kVotersRisk);
      } else if (rig_.is_player(node)) {
        if (!is_removed(node) && get_rack(node) == get_rack(rig_.get_partner(node)))
          risks.insert(kPlayersRisk);
      } else if (rig_.has_sink_pairs() && get_rack(node) == get_rack(rig_.get_partner_sink(node))) {
        risks.insert(kSinksRisk);
      }
    }
    return risks;
  }

  const ClusterConfig& config_;
  const Rig& rig_;
  /// By address.
  std::map<std::string, std::string> host_names_;
  std::string host_lines_;
};

Result<std::string> format_settings(const std::filesystem::path& directory) {
  std::ostringstream text;
  const auto read_root = [&](const TableReader& root) {
    toml::table settings = root.get_toml_table();
    for (const std::string_view key : kStructuralKeys) settings.erase(key);
    text << '\n'
         << toml::toml_formatter(toml::table{{"settings", settings}}, toml::format_flags::none)
         << '\n';
  };
  return read_toml_file(directory / kClusterFileName, kClusterFileVersion, read_root).map([&] {
    return text.str();
  });
}

}  // namespace

LayoutStates fetch_layout_states(const ClusterConfig& config, const std::vector<NodeId>& endpoints,
                                 const std::string& layout) {
  LayoutStates states;
  for (const NodeId endpoint : endpoints) states[endpoint] = {};
  std::atomic<std::size_t> next_index = 0;
  const auto fetch_states = [&] {
    for (std::size_t index = next_index++; index < endpoints.size(); index = next_index++) {
      const MaintenanceClient client(config, endpoints[index]);
      states.at(endpoints[index]) =
          layout.empty() ? client.get_layout() : client.install_layout(layout);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < std::min(kLayoutThreadCount, endpoints.size()))
    threads.emplace_back(fetch_states);
  threads.clear();
  return states;
}

Result<ClusterConfig> fetch_running_config(const ClusterConfig& config) {
  auto endpoints = config.rig.list_nodes(Role::kVoter);
  for (NodeId& voter : endpoints) voter = get_assigned_endpoint(config, config.hosts, voter);
  std::vector<ClusterConfig> configs;
  std::string last_error;
  for (const auto& [endpoint, state] : fetch_layout_states(config, endpoints)) {
    auto installed = state.and_then(
        [&](const LayoutState& reply) { return preview_layout(config, reply.installed_layout); });
    if (installed) {
      configs.push_back(*std::move(installed));
    } else {
      last_error = installed.error().message;
    }
  }
  if (2 * configs.size() <= endpoints.size()) {
    return make_error("only {} of {} voters report their rig; {}", configs.size(), endpoints.size(),
                      last_error);
  }
  return std::ranges::max(configs, {},
                          [](const ClusterConfig& candidate) { return candidate.rig.revision; });
}

Result<ShowFile> fetch_loaded_show(const ClusterConfig& config) {
  return ClusterClient(config).export_show().and_then([&](const std::string& text) {
    return parse_show_file(text, load_name_index(config).get_rig(), "the loaded show");
  });
}

Result<std::string> format_rig_file(const ClusterConfig& config,
                                    const std::vector<SurfaceGroup>& groups) {
  const RigFormatter formatter(config);
  return format_settings(config.directory).map([&](const std::string& settings) {
    std::string text = formatter.format_nodes() + settings + formatter.format_surfaces();
    for (const SurfaceGroup& group : groups) text += formatter.format_group(group);
    return text;
  });
}

Result<std::string> export_rig_file(const ClusterConfig& config) {
  return fetch_running_config(config).and_then([](const ClusterConfig& running) {
    return fetch_loaded_show(running).and_then(
        [&](const ShowFile& file) { return format_rig_file(running, file.show.surface_groups); });
  });
}

}  // namespace cuelock
