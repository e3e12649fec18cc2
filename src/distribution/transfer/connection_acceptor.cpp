#include "transfer/connection_acceptor.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <list>

#include "system/background_priority.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Bounds the CPU time that a flood of connections can cost.
constexpr Duration kAcceptInterval = 2ms;
constexpr int kListenBacklog = 64;

struct ServedConnection {
  explicit ServedConnection(in_addr_t source_address) : source(source_address) {}
  ~ServedConnection() { stop.request_stop(); }

  const in_addr_t source;
  StopSignal stop;
  std::atomic<bool> is_authenticated = false;
  /// Declared last, because its destructor waits for the handler.
  std::future<void> completion;
};

/// Closes the oldest unauthenticated connection of the source that has the most of them.
void evict_connection(std::list<ServedConnection>& connections) {
  const auto count_pending = [&](const ServedConnection& connection) {
    return std::ranges::count_if(connections, [&](const ServedConnection& other) {
      return !connection.is_authenticated && !other.is_authenticated &&
             other.source == connection.source;
    });
  };
  const auto evicted = std::ranges::max_element(connections, {}, count_pending);
  if (!evicted->is_authenticated) connections.erase(evicted);
}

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
  std::list<ServedConnection> connections;
  while (!stop_.wait_for(kAcceptInterval)) {
    if (!stop_.wait_for_events(listener_.get(), POLLIN, 1h)) continue;
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    FileDescriptor socket(::accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address),
                                    &address_size, SOCK_CLOEXEC | SOCK_NONBLOCK));
    std::erase_if(connections, [](const auto& connection) {
      return !connection.completion.valid() ||
             connection.completion.wait_for(0s) == std::future_status::ready;
    });
    if (!socket.is_open() || !is_permitted_(address.sin_addr)) continue;
    if (connections.size() == kMaxConnectionCount) evict_connection(connections);
    if (connections.size() == kMaxConnectionCount) continue;
    try {
      ServedConnection& served = connections.emplace_back(address.sin_addr.s_addr);
      served.completion = std::async(std::launch::async, std::cref(serve_connection_),
                                     Connection(std::move(socket), served.stop),
                                     std::cref(served.stop), std::ref(served.is_authenticated));
    } catch (const std::system_error& error) {
      spdlog::warn("cannot serve a connection: {}", error.what());
    }
  }
}

}  // namespace cuelock
