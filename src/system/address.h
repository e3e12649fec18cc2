#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>

#include "base/result.h"

namespace cuelock {

/// `host` is an IPv4 address or a name. Resolving a name may block.
[[nodiscard]] Result<sockaddr_in> resolve_address(const std::string& host, std::uint16_t port);

/// Whether `address` belongs to this machine, that is, a socket can bind to it.
[[nodiscard]] bool is_local_address(in_addr address);

}  // namespace cuelock
