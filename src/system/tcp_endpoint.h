#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "system/address.h"

namespace cuelock {

[[nodiscard]] inline Result<boost::asio::ip::tcp::endpoint> resolve_endpoint(
    const std::string& host, std::uint16_t port) {
  const auto address = resolve_address(host, port);
  if (!address) return tl::unexpected(address.error());
  return boost::asio::ip::tcp::endpoint(
      boost::asio::ip::address_v4(ntohl(address->sin_addr.s_addr)), port);
}

}  // namespace cuelock
