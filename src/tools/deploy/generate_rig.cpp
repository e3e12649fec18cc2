#include "deploy/generate_rig.h"

#include "config/endpoints.h"
#include "config/initialize_cluster.h"
#include "config/rig_layout.h"
#include "config/secrets.h"
#include "deploy/ansible_files.h"
#include "deploy/output_directory.h"
#include "deploy/rig_diff.h"
#include "runtime/identity_file.h"
#include "showfile/show_file.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Distributes the files of one complete cluster directory.
struct DirectorySplitter {
  const RigPlan& plan;
  const ClusterConfig& complete;
  /// The source of the secrets: `complete`, unless the cluster already exists.
  const ClusterConfig& key_source;

  [[nodiscard]] bool is_new_cluster() const { return &key_source == &complete; }

  void write_common_files(const fs::path& directory, DirectoryProfile profile) const {
    fs::create_directory(directory);
    write_file(directory / kClusterFileName, plan.cluster_files.at(profile));
    copy_manifest(complete.directory, directory);
    write_secrets(key_source, profile, directory);
  }

  static void link_media(const NodeConfig& player, const fs::path& directory) {
    fs::create_directories(directory);
    fs::copy(player.media_directory, directory,
             fs::copy_options::recursive | fs::copy_options::create_hard_links);
  }

  void write_host_directory(const fs::path& directory, const RigHost& host) const {
    write_common_files(directory, host.profile);
    fs::create_directory(directory / "data");
    std::string units;
    for (const std::string& name : host.endpoints) {
      const NodeConfig endpoint = find_endpoint(plan.config, name).value();
      const NodeConfig& source = complete.get_node(endpoint.id);
      if (is_new_cluster() && endpoint.role == Role::kVoter) {
        fs::rename(source.data_directory, directory / endpoint.data_directory);
      }
      if (!endpoint.media_directory.empty())
        link_media(source, directory / endpoint.media_directory);
      units += format_unit_name(plan.config.get_process_name(endpoint.id)) + "\n";
    }
    write_file(directory / kUnitsFileName, units);
  }

  void write_operator_directory(const fs::path& directory) const {
    write_common_files(directory, DirectoryProfile::kOperator);
    link_media(complete.get_node(complete.rig.get_player(SurfaceId(), 0)),
               directory / kOperatorMediaDirectoryName);
    if (is_new_cluster())
      fs::copy_file(complete.directory / kShowFileName, directory / kShowFileName);
  }
};

Result<ClusterConfig> load_key_source(const fs::path& directory) {
  auto config = load_cluster_config(directory);
  if (config && config->profile != DirectoryProfile::kComplete) {
    return make_error("{} lacks some secrets; use the directory of a voter's host",
                      directory.string());
  }
  return config;
}

/// The log still assigns a node to a removed spare, so a new spare of that name would take it.
Result<> check_new_spares(const ClusterConfig& existing, const ClusterConfig& planned) {
  for (const NodeConfig& spare : planned.spares) {
    const auto node = existing.hosts.find_node(spare.name);
    if (node && !find_endpoint(existing, spare.name)) {
      return make_error("a spare named {:?} was removed while it ran {}; choose another name",
                        spare.name, existing.get_node(*node).name);
    }
  }
  return {};
}

/// After `rig apply`, the ids, the ports and the former names are those of the cluster.
Result<RigPlan> adopt_layout(const ClusterConfig& existing, RigPlan plan) {
  const RigDiff diff = compare_layouts(existing, plan);
  for (const RigDifference& difference : diff.differences) {
    if (difference.kind == kUnsupportedKind) continue;
    return make_error("the rig file would {}; run `cuelock rig apply` first",
                      difference.description);
  }
  // The rig file still defines the settings, and the addresses of voters, sinks and spares.
  ClusterConfig layout = plan.config;
  layout.rig.surfaces = existing.rig.surfaces;
  layout.rig.revision = existing.rig.revision;
  layout.nodes.clear();
  for (const NodeId node : layout.rig.list_nodes()) {
    const std::string name = layout.rig.get_node_name(node);
    const auto running = find_endpoint(existing, name);
    const auto planned = find_endpoint(plan.config, name);
    layout.nodes.push_back(
        running && (!planned || planned->host == running->host) ? *running : planned.value());
    layout.nodes.back().id = node;
  }
  for (NodeConfig& spare : layout.spares) {
    const auto running = find_endpoint(existing, spare.name);
    if (!running || running->host != spare.host) continue;
    const NodeId id = std::exchange(spare, *running).id;
    spare.id = id;
  }
  for (auto& [profile, text] : plan.cluster_files) {
    auto merged = merge_layout(text, format_layout(layout));
    if (!merged) return tl::unexpected(merged.error());
    text = *std::move(merged);
  }
  std::erase_if(plan.hosts, [](const auto& host) { return host.second.endpoints.empty(); });
  return parse_cluster_text({}, plan.cluster_files.at(DirectoryProfile::kComplete))
      .map([&](ClusterConfig config) {
        plan.config = std::move(config);
        return std::move(plan);
      });
}

Result<RigPlan> read_plan(const fs::path& rig_path, const std::optional<ClusterConfig>& existing) {
  if (!existing) return read_rig_file(rig_path, generate_cluster_id());
  if (existing->rig.revision == 0) return read_rig_file(rig_path, existing->cluster_id);
  return read_rig_file(rig_path, existing->cluster_id, RigFileUse::kRunningCluster)
      .and_then(std::bind_front(adopt_layout, std::cref(*existing)));
}

}  // namespace

Result<RigPlan> generate_rig(const fs::path& rig_path, const fs::path& output_directory,
                             const fs::path& key_directory, const DirectoryCheck& check_result) {
  std::optional<ClusterConfig> existing;
  if (!key_directory.empty()) {
    auto config = load_key_source(key_directory);
    if (!config) return tl::unexpected(config.error());
    existing = *std::move(config);
  }
  const auto plan = read_plan(rig_path, existing);
  if (!plan) return plan;
  if (existing && format_identity(*existing) != format_identity(plan->config)) {
    return make_error(
        "{} changes the frame rate, the number of voters or the surfaces of the cluster in {}; "
        "change the surfaces with `cuelock rig apply`, or generate a new cluster, without "
        "--keys-from",
        rig_path.string(), key_directory.string());
  }
  if (const auto result = existing ? check_new_spares(*existing, plan->config) : Result<>();
      !result) {
    return tl::unexpected(result.error());
  }
  const auto write_directories = [&](const fs::path& directory) {
    const TemporaryDirectory temporary(directory);
    return initialize_cluster(temporary.get_path(),
                              {.layout = plan->config, .surface_groups = plan->groups})
        .and_then([&](const ClusterConfig& complete) {
          const DirectorySplitter splitter{*plan, complete, existing ? *existing : complete};
          for (const auto& [name, host] : plan->hosts) {
            splitter.write_host_directory(directory / name, host);
          }
          splitter.write_operator_directory(directory / kOperatorDirectoryName);
          write_ansible_files(
              *plan, existing ? list_endpoints(*existing) : std::vector<NodeConfig>(), directory);
          return existing && check_result ? check_result(directory / kOperatorDirectoryName)
                                          : Result<>();
        });
  };
  return create_output_directory(output_directory, write_directories).and_then([&] {
    return plan;
  });
}

}  // namespace cuelock
