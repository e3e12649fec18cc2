#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace cuelock {

inline constexpr std::size_t kMaxNetworkCount = 2;

/// The address of one port of a host on each of its networks; see `is_resolved`.
using HostAddresses = std::vector<sockaddr_in>;

/// `host` is an IPv4 address or a name. Resolving a name may block. Of several addresses, it
/// prefers one that is not loopback.
[[nodiscard]] Result<sockaddr_in> resolve_address(const std::string& host, std::uint16_t port);

[[nodiscard]] inline bool is_numeric_host(std::string_view host) {
  return host.find_first_not_of("0123456789.") == std::string_view::npos;
}
/// INADDR_ANY stands for a name that has not resolved yet. The kernel would deliver to it locally.
[[nodiscard]] inline bool is_resolved(const sockaddr_in& address) {
  return address.sin_addr.s_addr != INADDR_ANY;
}
[[nodiscard]] inline bool is_loopback_address(in_addr address) {
  return ntohl(address.s_addr) >> 24U == IN_LOOPBACKNET;
}

/// The same addresses with another port. 0 lets the kernel choose one.
[[nodiscard]] inline HostAddresses replace_port(HostAddresses addresses, std::uint16_t port) {
  for (sockaddr_in& address : addresses) address.sin_port = htons(port);
  return addresses;
}

/// For example "192.0.2.11".
[[nodiscard]] std::string format_address(in_addr address);
/// For example "192.0.2.11:7809".
[[nodiscard]] std::string format_address(const sockaddr_in& address);

/// Whether `address` belongs to this machine, that is, a socket can bind to it.
[[nodiscard]] bool is_local_address(in_addr address);

/// kLink excludes the routes through a gateway.
enum class RouteScope : std::uint8_t { kLink, kAny };
/// The address from which this machine would send to `destination`. It sends nothing.
[[nodiscard]] std::optional<in_addr> find_source_address(in_addr destination, RouteScope scope);

}  // namespace cuelock
