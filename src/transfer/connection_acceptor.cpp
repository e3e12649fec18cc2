#include "transfer/connection_acceptor.h"

#include <poll.h>

#include <future>

#include "system/background_priority.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Bounds the CPU time that a flood of connections can cost.
constexpr Duration kAcceptInterval = 2ms;
constexpr int kListenBacklog = 64;

}  // namespace

ConnectionAcceptor::ConnectionAcceptor(const char* thread_name, const sockaddr_in& address,
                                       SourceFilter is_permitted, Handler serve_connection)
    : is_permitted_(std::move(is_permitted)),
      serve_connection_(std::move(serve_connection)),
      listener_(bind_tcp_socket(address)) {
  check_system_call(::listen(listener_.get(), kListenBacklog), "listen");
  thread_ = std::jthread([this, thread_name] {
    enter_background(thread_name, BackgroundPriority::kLow);
    accept_connections();
  });
}

void ConnectionAcceptor::accept_connections() const {
  std::vector<std::future<void>> connections;
  while (!stop_.wait_for(kAcceptInterval)) {
    if (!stop_.wait_for_events(listener_.get(), POLLIN, 1h)) continue;
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    FileDescriptor socket(::accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address),
                                    &address_size, SOCK_CLOEXEC | SOCK_NONBLOCK));
    std::erase_if(connections, [](const auto& connection) {
      return connection.wait_for(0s) == std::future_status::ready;
    });
    if (!socket.is_open() || !is_permitted_(address.sin_addr) ||
        connections.size() == kMaxConnectionCount) {
      continue;
    }
    connections.push_back(std::async(std::launch::async, std::cref(serve_connection_),
                                     Connection(std::move(socket), stop_), std::cref(stop_)));
  }
}

}  // namespace cuelock
