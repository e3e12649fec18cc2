#pragma once

#include <filesystem>
#include <string>

#include "config/cluster_config.h"

namespace cuelock {

/// `byte_count` bytes from the system's secure generator, in hexadecimal.
[[nodiscard]] std::string generate_random_hex(std::size_t byte_count);

/// Writes a new cluster key and tokens that only their owner can read. Throws std::system_error.
void generate_secrets(const std::filesystem::path& directory);

/// Reads the key and the tokens from `config.directory` into `config`.
[[nodiscard]] Result<> read_secrets(ClusterConfig& config);

}  // namespace cuelock
