#include "config/secrets.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <cctype>

#include "base/invariant.h"
#include "parsing/unicode.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kKeyFileName = "cluster.key";
constexpr std::string_view kMaintenanceKeyFileName = "maintenance.key";
constexpr std::string_view kOperatorTokenFileName = "operator.token";
constexpr std::string_view kViewerTokenFileName = "viewer.token";
constexpr std::size_t kMinSecretBytes = 16;
constexpr std::size_t kMaxSecretFileBytes = 1024;

Result<std::string> read_secret(const std::filesystem::path& path) {
  auto text = read_file(path, kMaxSecretFileBytes);
  if (!text) return text;
  *text = skip_byte_order_mark(*text);
  text->erase(text->find_last_not_of(" \t\r\n") + 1);
  const auto is_printable = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (text->size() < kMinSecretBytes || !std::ranges::all_of(*text, is_printable)) {
    return make_error("{} must hold one line of at least {} ASCII characters without spaces",
                      path.string(), kMinSecretBytes);
  }
  return text;
}

Result<ClusterKey> read_key(const std::filesystem::path& path) {
  const auto text = read_secret(path);
  if (!text) return tl::unexpected(text.error());
  ClusterKey key{};
  if (text->size() != 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), text->data(), text->size(), nullptr, nullptr,
                     nullptr) != 0) {
    return make_error("{} must hold {} hexadecimal digits", path.string(), 2 * key.size());
  }
  return key;
}

/// One-way, so that an operator's machine cannot authenticate as a node.
ClusterKey derive_maintenance_key(const ClusterKey& cluster_key) {
  ClusterKey key{};
  crypto_kdf_derive_from_key(key.data(), key.size(), 1, "maintain", cluster_key.data());
  return key;
}

Result<> read_secret_file(ClusterConfig& config, std::string_view name) {
  const auto path = config.directory / name;
  if (name == kKeyFileName) {
    return read_key(path).map([&](const ClusterKey& key) {
      config.cluster_key = key;
      config.maintenance_key = derive_maintenance_key(key);
    });
  }
  if (name == kMaintenanceKeyFileName) {
    return read_key(path).map([&](const ClusterKey& key) { config.maintenance_key = key; });
  }
  auto& token = name == kOperatorTokenFileName ? config.operator_token : config.viewer_token;
  return read_secret(path).map([&](const std::string& text) { token = text; });
}

std::vector<std::string_view> list_secret_files(DirectoryProfile profile) {
  switch (profile) {
    case DirectoryProfile::kComplete:
      return {kKeyFileName, kOperatorTokenFileName, kViewerTokenFileName};
    case DirectoryProfile::kPlayer:
      return {kKeyFileName};
    case DirectoryProfile::kOperator:
      return {kMaintenanceKeyFileName, kOperatorTokenFileName, kViewerTokenFileName};
    case DirectoryProfile::kArchive:
      break;
  }
  return {};
}

}  // namespace

std::string generate_random_hex(std::size_t byte_count) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  std::vector<unsigned char> bytes(byte_count);
  randombytes_buf(bytes.data(), bytes.size());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

void generate_secrets(const std::filesystem::path& directory) {
  for (const auto name : {kKeyFileName, kOperatorTokenFileName, kViewerTokenFileName}) {
    write_file(directory / name, generate_random_hex(sizeof(ClusterKey)), kPrivateFileMode);
  }
}

void write_secrets(const ClusterConfig& source, DirectoryProfile profile,
                   const std::filesystem::path& directory) {
  const std::map<std::string_view, std::string> secrets{
      {kKeyFileName, fmt::format("{:02x}", fmt::join(source.cluster_key, ""))},
      {kMaintenanceKeyFileName, fmt::format("{:02x}", fmt::join(source.maintenance_key, ""))},
      {kOperatorTokenFileName, source.operator_token},
      {kViewerTokenFileName, source.viewer_token}};
  for (const auto name : list_secret_files(profile)) {
    write_file(directory / name, secrets.at(name), kPrivateFileMode);
  }
}

std::vector<std::string> list_exposed_secrets(const ClusterConfig& config) {
  std::vector<std::string> paths;
  for (const auto name : list_secret_files(config.profile)) {
    const auto path = config.directory / name;
    if (is_accessible_to_others(path)) paths.push_back(path);
  }
  return paths;
}

Result<> read_secrets(ClusterConfig& config) {
  for (const auto name : list_secret_files(config.profile)) {
    if (auto result = read_secret_file(config, name); !result) return result;
  }
  if (!config.operator_token.empty() && config.operator_token == config.viewer_token) {
    return make_error("{} must differ from {}", (config.directory / kViewerTokenFileName).string(),
                      kOperatorTokenFileName);
  }
  return {};
}

}  // namespace cuelock
