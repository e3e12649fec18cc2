#include "system/tcp_connect.h"

#include <poll.h>

#include <algorithm>

#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Exceeds a round trip, so that a server seldom accepts a connection that is not used.
constexpr Duration kConnectAttemptDelay = 5ms;

/// Returns errno, or 0 if the attempt is in progress.
int start_connection(int socket, const sockaddr_in& address) {
  if (!is_resolved(address)) return EHOSTUNREACH;
  const int result = ::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return result == 0 || errno == EINPROGRESS ? 0 : errno;
}

int take_socket_error(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  check_system_call(::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size), "getsockopt");
  return error;
}

}  // namespace

ConnectedSocket connect_to_host(const HostAddresses& addresses, const SocketFactory& make_socket,
                                Duration timeout, const StopSignal& stop) {
  const LocalTime deadline = read_monotonic_clock() + timeout;
  std::vector<FileDescriptor> sockets;
  // The stop signal, then one entry per attempt. ppoll ignores the descriptor -1 of a failed one.
  std::vector<pollfd> entries{{stop.get_descriptor(), POLLIN}};
  int error = EHOSTUNREACH;
  while (true) {
    if (const auto network = sockets.size(); network < addresses.size()) {
      const int socket = sockets.emplace_back(make_socket(network)).get();
      error = start_connection(socket, addresses[network]);
      entries.push_back({error == 0 ? socket : -1, POLLOUT});
    }
    const bool has_next = sockets.size() < addresses.size();
    if (std::ranges::count(entries, -1, &pollfd::fd) == std::ssize(sockets)) {
      if (has_next) continue;
      throw std::system_error(error, std::generic_category(), "connect");
    }
    const timespec limit =
        to_timespec(has_next ? kConnectAttemptDelay : deadline - read_monotonic_clock());
    const int ready_count = check_system_call(
        TEMP_FAILURE_RETRY(::ppoll(entries.data(), entries.size(), &limit, nullptr)), "ppoll");
    if (entries.front().revents != 0 || (ready_count == 0 && !has_next))
      throw std::system_error(ETIMEDOUT, std::generic_category(), "connect");
    for (std::size_t network = 0; network < sockets.size(); ++network) {
      pollfd& entry = entries[network + 1];
      if (entry.revents == 0) continue;
      error = take_socket_error(std::exchange(entry.fd, -1));
      if (error == 0) return {std::move(sockets[network]), network};
    }
  }
}

}  // namespace cuelock
