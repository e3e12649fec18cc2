#include "system/tcp_connect.h"

#include <gtest/gtest.h>

#include "system/socket.h"

namespace cuelock {
namespace {

class TcpConnectTest : public testing::Test {
 protected:
  /// A port that refuses connections.
  sockaddr_in bind_port() {
    const int socket = sockets_.emplace_back(open_socket(SOCK_STREAM)).get();
    sockaddr_in address = resolve_address("127.0.0.1", 0).value();
    bind_socket(socket, address);
    socklen_t size = sizeof address;
    ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
    return address;
  }

  sockaddr_in open_listener(int backlog = SOMAXCONN) {
    const sockaddr_in address = bind_port();
    ::listen(sockets_.back().get(), backlog);
    return address;
  }

  /// The kernel ignores a SYN while the listener's queue is full.
  sockaddr_in open_silent_port() {
    const sockaddr_in address = open_listener(0);
    const int listener = sockets_.back().get();
    sockets_.push_back(connect_to({address}).socket);
    EXPECT_TRUE(wait_until_readable(listener, 60s));
    return address;
  }

  ConnectedSocket connect_to(const HostAddresses& addresses, Duration timeout = 60s) {
    return connect_to_host(
        addresses, [](std::size_t) { return open_socket(SOCK_STREAM); }, timeout, stop_);
  }

  int get_error(const HostAddresses& addresses, Duration timeout = 60s) try {
    std::ignore = connect_to(addresses, timeout);
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  }

  std::vector<FileDescriptor> sockets_;
  StopSignal stop_;
};

TEST_F(TcpConnectTest, UsesTheAddressThatAnswers) {
  for (const sockaddr_in& failed : {open_silent_port(), bind_port(), sockaddr_in()}) {
    EXPECT_EQ(connect_to({failed, open_listener()}).network, 1);
    EXPECT_EQ(connect_to({open_listener(), failed}).network, 0);
  }
}

TEST_F(TcpConnectTest, FailsIfNoAddressAnswers) {
  const sockaddr_in silent = open_silent_port();
  EXPECT_EQ(get_error({bind_port(), bind_port()}), ECONNREFUSED);
  EXPECT_EQ(get_error({silent, silent}, 20ms), ETIMEDOUT);
  stop_.request_stop();
  EXPECT_EQ(get_error({silent, silent}, 1h), ETIMEDOUT);
}

}  // namespace
}  // namespace cuelock
