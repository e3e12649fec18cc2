#include "transfer/connection.h"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "system/clock.h"
#include "system/socket.h"
#include "system/system_call.h"
#include "system/tcp_connect.h"

namespace cuelock {

FileDescriptor bind_tcp_socket(const sockaddr_in& address) {
  auto socket = open_socket(SOCK_STREAM);
  // Accepted sockets inherit these options.
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket.get(), IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS1);
  // After IP_TOS, which resets it. A queue with priorities then sends the show's datagrams first.
  set_socket_option(socket.get(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
  bind_socket(socket.get(), address);
  return socket;
}

Connection::Connection(FileDescriptor socket, const StopSignal& stop)
    : socket_(std::move(socket)), stop_(stop) {}

void Connection::set_timeout(Duration timeout) {
  deadline_ = read_monotonic_clock() + timeout;
}

void Connection::send_bytes(std::span<const char> bytes) {
  while (!bytes.empty()) {
    wait_for_events(POLLOUT);
    bytes = bytes.subspan(
        check_system_call(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send"));
  }
}

void Connection::receive_bytes(std::span<char> bytes) {
  while (!bytes.empty()) {
    wait_for_events(POLLIN);
    const auto byte_count =
        check_system_call(::recv(socket_.get(), bytes.data(), bytes.size(), 0), "recv");
    if (byte_count == 0) throw std::system_error(ECONNRESET, std::generic_category(), "recv");
    bytes = bytes.subspan(byte_count);
  }
}

void Connection::receive_bulk(std::span<char> bytes) {
  window_.update_window(socket_.get(), bytes.size());
  // Otherwise each packet would wake this thread.
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(bytes.size()));
  wait_for_events(POLLIN);
  set_socket_option(socket_.get(), SOL_SOCKET, SO_RCVLOWAT, 1);
  receive_bytes(bytes);
}

void Connection::wait_for_events(std::int16_t events) const {
  if (!stop_.wait_for_events(socket_.get(), events, deadline_ - read_monotonic_clock())) {
    throw std::system_error(ETIMEDOUT, std::generic_category(), "poll");
  }
}

Connection open_connection(const HostAddresses& sources, const HostAddresses& destinations,
                           Duration timeout, const StopSignal& stop) {
  HostAddresses local;
  HostAddresses remote;
  for (std::size_t network = 0; network < destinations.size(); ++network) {
    if (!sources.empty() && (network >= sources.size() || !is_resolved(sources[network]))) continue;
    local.push_back(sources.empty() ? sockaddr_in{.sin_family = AF_INET} : sources[network]);
    remote.push_back(destinations[network]);
  }
  local = replace_port(local, 0);
  const auto make_socket = [&](std::size_t index) { return bind_tcp_socket(local[index]); };
  return {connect_to_host(remote, make_socket, timeout, stop).socket, stop};
}

}  // namespace cuelock
