#include "system/address.h"

#include <netdb.h>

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
  std::memcpy(&address, candidates->ai_addr, sizeof(address));
  ::freeaddrinfo(candidates);
  address.sin_port = htons(port);
  return address;
}

bool is_local_address(in_addr address) {
  const auto socket = open_socket(SOCK_DGRAM);
  const sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = 0, .sin_addr = address};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof(endpoint)) == 0;
}

}  // namespace cuelock
