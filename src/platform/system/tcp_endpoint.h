#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "system/address.h"

namespace cuelock {

[[nodiscard]] inline boost::asio::ip::tcp::endpoint to_tcp_endpoint(const sockaddr_in& address) {
  return {boost::asio::ip::address_v4(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

[[nodiscard]] inline Result<boost::asio::ip::tcp::endpoint> resolve_endpoint(
    const std::string& host, std::uint16_t port) {
  return resolve_address(host, port).map(to_tcp_endpoint);
}

}  // namespace cuelock
