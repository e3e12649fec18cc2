#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <boost/asio/io_context.hpp>

#include "adapter/adapter_context.h"
#include "api/fixtures.h"
#include "model/broadcast_id.h"

namespace cuelock {

/// One voter's adapters on ephemeral ports. A loopback address replaces the broadcast address.
class SharedDatagramTest : public testing::Test {
 protected:
  static constexpr Ipv4Address kSharedAddress{INADDR_LOOPBACK + 1};

  /// The datagram hashes in the ids of the requests, on a voter whose show has only `cues`.
  std::vector<std::string> list_datagram_hashes(std::string_view datagram,
                                                std::vector<ShowCue> cues,
                                                std::string_view id_prefix) {
    hub_.deliver_show(
        std::make_shared<Show>(Show{.lists = {{.name = "main", .cues = std::move(cues)}}}));
    const auto sockets =
        context_.listen_for_datagrams({.is_on_all_voters = true}, [](const auto&, const auto&) {});
    sockaddr_in bound{};
    socklen_t size = sizeof(bound);
    EXPECT_EQ(
        ::getsockname(sockets.back()->get_descriptor(), reinterpret_cast<sockaddr*>(&bound), &size),
        0);
    client_.send_bytes(datagram, {kSharedAddress, ntohs(bound.sin_port)});
    while (!std::exchange(has_input_, false)) hub_.get_io_context().run_one();
    std::vector<std::string> hashes;
    for (const auto& attempt : hub_.take_input().attempts) {
      hashes.push_back(
          parse_broadcast_id(attempt.request.to_request().request_id, id_prefix).datagram_hash);
    }
    return hashes;
  }

  const Rig rig_ = make_control_rig();
  ControlConfig config_{.broadcast_addresses = {kSharedAddress}};
  bool has_input_ = false;
  ControlHub hub_{rig_, NodeId(0), {.on_input = [this] { has_input_ = true; }}};
  AdapterContext context_{hub_, config_, {"127.0.0.1"}};
  Socket client_{SOCK_DGRAM, {context_.get_addresses().front(), 0}};
};

}  // namespace cuelock
