#include "config/secrets.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <cctype>

#include "base/invariant.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kKeyFileName = "cluster.key";
constexpr std::string_view kOperatorTokenFileName = "operator.token";
constexpr std::string_view kViewerTokenFileName = "viewer.token";
constexpr std::size_t kMinSecretBytes = 16;
constexpr std::size_t kMaxSecretFileBytes = 1024;

Result<std::string> read_secret(const std::filesystem::path& path) {
  auto text = read_file(path, kMaxSecretFileBytes);
  if (!text) return text;
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text->starts_with(kByteOrderMark)) text->erase(0, kByteOrderMark.size());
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

Result<> read_secrets(ClusterConfig& config) {
  const auto key = read_key(config.directory / kKeyFileName);
  if (!key) return tl::unexpected(key.error());
  const auto operator_token = read_secret(config.directory / kOperatorTokenFileName);
  if (!operator_token) return tl::unexpected(operator_token.error());
  const auto viewer_token = read_secret(config.directory / kViewerTokenFileName);
  if (!viewer_token) return tl::unexpected(viewer_token.error());
  if (*operator_token == *viewer_token) {
    return make_error("{} must differ from {}", (config.directory / kViewerTokenFileName).string(),
                      kOperatorTokenFileName);
  }
  config.cluster_key = *key;
  config.operator_token = *operator_token;
  config.viewer_token = *viewer_token;
  return {};
}

}  // namespace cuelock
