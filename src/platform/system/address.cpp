#include "system/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <cstring>

#include "system/socket.h"

namespace cuelock {

Result<sockaddr_in> resolve_address(const std::string& host, std::uint16_t port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* candidates = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &candidates); error != 0) {
    return make_error("cannot resolve host \"{}\": {}", host, ::gai_strerror(error));
  }
  sockaddr_in address{};
  for (const addrinfo* candidate = candidates; candidate != nullptr;
       candidate = candidate->ai_next) {
    sockaddr_in other{};
    std::memcpy(&other, candidate->ai_addr, sizeof(other));
    if (candidate == candidates ||
        (is_loopback_address(address.sin_addr) && !is_loopback_address(other.sin_addr)))
      address = other;
  }
  ::freeaddrinfo(candidates);
  address.sin_port = htons(port);
  return address;
}

std::string format_address(in_addr address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return ::inet_ntop(AF_INET, &address, text.data(), text.size());
}

std::string format_address(const sockaddr_in& address) {
  return fmt::format("{}:{}", format_address(address.sin_addr), ntohs(address.sin_port));
}

bool is_local_address(in_addr address) {
  const auto socket = open_socket(SOCK_DGRAM);
  const sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = 0, .sin_addr = address};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof(endpoint)) == 0;
}

std::optional<in_addr> find_source_address(in_addr destination, RouteScope scope) {
  const auto socket = open_socket(SOCK_DGRAM);
  set_socket_option(socket.get(), SOL_SOCKET, SO_DONTROUTE, scope == RouteScope::kLink ? 1 : 0);
  // On older kernels, the lowest address of a subnet is a broadcast address too.
  set_socket_option(socket.get(), SOL_SOCKET, SO_BROADCAST, 1);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = destination};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  if (::connect(socket.get(), generic_address, size) != 0 ||
      ::getsockname(socket.get(), generic_address, &size) != 0)
    return std::nullopt;
  return address.sin_addr;
}

}  // namespace cuelock
