#include "http/socket_stream.h"

#include <gtest/gtest.h>

#include "http/test_connection.h"
#include "http/websocket_frames.h"

namespace cuelock {
namespace {

std::string format_frame(const std::string& payload) {
  return format_websocket_header(WebSocketOpcode::kText, payload.size()) + payload;
}

TEST(SocketStream, RefusesOffersUntilAStalledPeerHasRead) {
  const FileDescriptor listener(check_system_call(::socket(AF_INET, SOCK_STREAM, 0), "socket"));
  auto address = resolve_address("127.0.0.1", 0).value();
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_size = sizeof address;
  check_system_call(::bind(listener.get(), generic_address, address_size), "bind");
  check_system_call(::listen(listener.get(), 1), "listen");
  check_system_call(::getsockname(listener.get(), generic_address, &address_size), "getsockname");
  TestConnection peer(ntohs(address.sin_port));
  const FileDescriptor socket(
      check_system_call(::accept(listener.get(), nullptr, nullptr), "accept"));

  SocketStream stream(socket.get(), nullptr);
  const std::string event(4096, 'e');
  const std::array offer{std::make_shared<const std::string>(format_frame(event))};
  int accepted_count = 0;
  while (stream.offer_output(offer)) ASSERT_LT(++accepted_count, 2000);
  EXPECT_FALSE(stream.has_output());

  stream.append_output({format_frame("response")});
  EXPECT_EQ(stream.get_private_bytes(), format_frame("response").size());
  for (; accepted_count > 0; --accepted_count) ASSERT_EQ(peer.read_frame().second, event);
  EXPECT_FALSE(stream.offer_output(offer));
  EXPECT_TRUE(stream.send_output());
  EXPECT_EQ(peer.read_frame().second, "response");
  EXPECT_EQ(stream.get_private_bytes(), 0);
  EXPECT_TRUE(stream.offer_output(offer));
}

}  // namespace
}  // namespace cuelock
