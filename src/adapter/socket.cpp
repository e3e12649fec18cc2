#include "adapter/socket.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

sockaddr_in to_native_address(SocketAddress address) {
  return {AF_INET, htons(address.port), {htonl(address.host.value)}};
}

SocketAddress from_native_address(const sockaddr_in& address) {
  return {Ipv4Address(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

void enable_option(int socket, int level, int name) {
  const int enabled = 1;
  check_system_call(::setsockopt(socket, level, name, &enabled, sizeof enabled), "setsockopt");
}

}  // namespace

Socket::Socket(int type, SocketAddress address)
    : descriptor_(
          check_system_call(::socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket")),
      last_arrival_(read_monotonic_clock()) {
  const bool is_stream = type == SOCK_STREAM;
  const int socket = descriptor_.get();
  // Other programs on this machine may listen to Art-Net too. Connections inherit these options.
  enable_option(socket, SOL_SOCKET, SO_REUSEADDR);
  if (is_stream) enable_option(socket, IPPROTO_TCP, TCP_NODELAY);
  enable_receive_timestamps(socket);
  const auto operation = fmt::format("cannot listen on {} {}:{}", is_stream ? "TCP" : "UDP",
                                     format_ipv4_address(address.host), address.port);
  const auto native = to_native_address(address);
  check_system_call(::bind(socket, reinterpret_cast<const sockaddr*>(&native), sizeof native),
                    operation);
  if (is_stream) check_system_call(::listen(socket, SOMAXCONN), operation);
}

std::optional<std::pair<Socket, SocketAddress>> Socket::accept_connection() {
  sockaddr_in peer{};
  socklen_t peer_bytes = sizeof peer;
  FileDescriptor connection(::accept4(descriptor_.get(), reinterpret_cast<sockaddr*>(&peer),
                                      &peer_bytes, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!connection.is_open()) return std::nullopt;
  return std::pair(Socket(std::move(connection), last_arrival_), from_native_address(peer));
}

std::optional<ReceivedBytes> Socket::receive_bytes(std::span<char> buffer) {
  sockaddr_in sender{};
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, kTimestampControlBytes> control{};
  msghdr message{.msg_name = &sender,
                 .msg_namelen = sizeof sender,
                 .msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const auto byte_count = ::recvmsg(descriptor_.get(), &message, 0);
  if (byte_count < 0) return errno == EAGAIN ? std::nullopt : std::optional(ReceivedBytes());
  last_arrival_ = get_arrival_time(message, last_arrival_);
  return ReceivedBytes{std::string_view(buffer.data(), byte_count), last_arrival_,
                       from_native_address(sender)};
}

std::size_t Socket::send_bytes(std::string_view bytes, SocketAddress recipient) const {
  // TCP ignores the address.
  const auto native = to_native_address(recipient);
  return std::max<ssize_t>(0, ::sendto(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL,
                                       reinterpret_cast<const sockaddr*>(&native), sizeof native));
}

}  // namespace cuelock
