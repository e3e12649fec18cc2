#pragma once

#include "maintenance/local_endpoint.h"
#include "maintenance/messages.h"

namespace cuelock {

[[nodiscard]] std::string_view get_program_version();
/// Covers the settings that must be equal on all hosts.
[[nodiscard]] std::uint64_t hash_settings(const ClusterConfig& config);
/// Covers the `control` table.
[[nodiscard]] std::uint64_t hash_control(const ClusterConfig& config);
[[nodiscard]] std::uint64_t hash_tokens(const ClusterConfig& config);

/// Measures this host for `cuelock preflight`. It blocks, and leaves the calling thread at normal
/// priority. Throws std::system_error.
[[nodiscard]] HostInspection inspect_host(const LocalEndpoint& endpoint, const HostTable& hosts);
[[nodiscard]] TlsInspection inspect_tls(const ClusterConfig& config);

}  // namespace cuelock
