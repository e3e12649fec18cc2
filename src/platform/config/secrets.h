#pragma once

#include <filesystem>
#include <string>

#include "config/cluster_config.h"

namespace cuelock {

/// `byte_count` bytes from the system's secure generator, in hexadecimal.
[[nodiscard]] std::string generate_random_hex(std::size_t byte_count);

/// Writes a new cluster key and tokens that only their owner can read. Throws std::system_error.
void generate_secrets(const std::filesystem::path& directory);

/// Writes those secrets of `source` that `profile` needs. Throws std::system_error.
void write_secrets(const ClusterConfig& source, DirectoryProfile profile,
                   const std::filesystem::path& directory);

/// The paths of the secrets that other users than their owner may access.
[[nodiscard]] std::vector<std::string> list_exposed_secrets(const ClusterConfig& config);

/// Reads the secrets of `config.profile` from `config.directory` into `config`.
[[nodiscard]] Result<> read_secrets(ClusterConfig& config);

}  // namespace cuelock
