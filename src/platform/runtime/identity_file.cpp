#include "runtime/identity_file.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/hash.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxIdentityBytes = 1U << 20U;

std::string prepend_hash(std::string_view settings) {
  return fmt::format("{:016x}\n{}", hash_bytes(settings), settings);
}

/// Empty if the file is missing or damaged. Throws std::runtime_error if it is unreadable.
std::optional<std::string> read_settings(const std::filesystem::path& path) {
  if (!exists(path) || file_size(path) > kMaxIdentityBytes) return std::nullopt;
  const auto content = read_file(path);
  if (!content) throw std::runtime_error(content.error().message);
  auto settings = content->substr(content->find('\n') + 1);
  if (*content == prepend_hash(settings)) return settings;
  spdlog::warn("{} is damaged; replacing it with the current settings", path.string());
  return std::nullopt;
}

Result<> compare_settings(const std::string& stored, const std::string& configured,
                          const std::filesystem::path& data_directory) {
  std::istringstream stored_lines(stored);
  std::istringstream configured_lines(configured);
  for (std::string configured_line; std::getline(configured_lines, configured_line);) {
    std::string stored_line;
    std::getline(stored_lines, stored_line);
    if (stored_line == configured_line) continue;
    return make_error(
        "data directory {} was written with \"{}\", but this node has \"{}\". Restore "
        "cluster.toml, correct the node's data_directory, or create a new cluster with `cuelock "
        "init`.",
        data_directory.string(), stored_line, configured_line);
  }
  return {};
}

}  // namespace

std::string format_identity(const ClusterConfig& config) {
  Rig rig = config.rig.revert_names();
  std::erase_if(rig.surfaces, std::mem_fn(&Surface::is_added));
  auto text = fmt::format(
      "version = {}\ncluster_id = {}\nvoter_count = {}\nframe_rate = {}\nsurface_count = {}\n",
      kFormatVersion, config.cluster_id, rig.voter_count, format_frame_rate(rig.frame_rate),
      rig.surfaces.size());
  for (std::size_t index = 0; index < rig.surfaces.size(); ++index) {
    text += fmt::format("surfaces[{}].name = {}\n", index, rig.surfaces[index].name);
  }
  return text;
}

Result<> claim_data_directory(const ClusterConfig& config, const NodeConfig& node) {
  if (node.role == Role::kPlayer) return {};
  const auto path = node.data_directory / kIdentityFileName;
  const auto settings = format_identity(config);
  try {
    if (const auto stored = read_settings(path))
      return compare_settings(*stored, settings, node.data_directory);
  } catch (const std::runtime_error& error) {
    if (node.role == Role::kVoter) throw;
    spdlog::warn("starting without checking the identity file: {}", error.what());
    return {};
  }
  try {
    std::filesystem::create_directories(node.data_directory);
    write_file(path, prepend_hash(settings));
  } catch (const std::system_error& error) {
    spdlog::warn("starting without an identity file: {}", error.what());
  }
  return {};
}

}  // namespace cuelock
