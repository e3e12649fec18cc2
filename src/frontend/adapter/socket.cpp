#include "adapter/socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>

#include "runtime/udp_socket.h"
#include "system/clock.h"
#include "system/socket.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

sockaddr_in to_native_address(SocketAddress address) {
  return {AF_INET, htons(address.port), {htonl(address.host.value)}};
}

SocketAddress from_native_address(const sockaddr_in& address) {
  return {Ipv4Address(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

}  // namespace

Socket::Socket(int type, SocketAddress address, int interface_index)
    : descriptor_(open_socket(type)), last_arrival_(read_monotonic_clock()) {
  const bool is_stream = type == SOCK_STREAM;
  const int socket = descriptor_.get();
  // Other programs on this machine may listen to Art-Net too. Connections inherit these options.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (is_stream) set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (!is_stream) enlarge_receive_buffer(socket);
  if (!is_stream) enlarge_send_buffer(socket, UdpSocket::kSendBufferBytes);
  if (interface_index != 0)
    set_socket_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, interface_index);
  enable_receive_timestamps(socket);
  bind_socket(socket, to_native_address(address));
  if (is_stream) check_system_call(::listen(socket, SOMAXCONN), "listen");
}

void Socket::reserve_port() {
  set_socket_option(descriptor_.get(), SOL_SOCKET, SO_REUSEADDR, 0);
}

int Socket::join_group(Ipv4Address group, Ipv4Address interface_address) {
  const ip_mreq request{{htonl(group.value)}, {htonl(interface_address.value)}};
  const int result =
      ::setsockopt(descriptor_.get(), IPPROTO_IP, IP_ADD_MEMBERSHIP, &request, sizeof request);
  return result == 0 || errno == EADDRINUSE ? 0 : errno;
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
  const auto byte_count = receive_with_timestamp(descriptor_.get(), buffer, last_arrival_, &sender);
  if (byte_count < 0) return errno == EAGAIN ? std::nullopt : std::optional(ReceivedBytes());
  return ReceivedBytes{std::string_view(buffer.data(), byte_count), last_arrival_,
                       from_native_address(sender)};
}

void Socket::send_from_outgoing_interface(std::string_view bytes, SocketAddress recipient) const {
  auto native = to_native_address(recipient);
  iovec payload{const_cast<char*>(bytes.data()), bytes.size()};
  // An in_pktinfo of zeros replaces the bound address.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  const msghdr message{&native, sizeof native, &payload, 1, control.data(), control.size()};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
  ::sendmsg(descriptor_.get(), &message, 0);
}

std::size_t Socket::send_bytes(std::string_view bytes, SocketAddress recipient) const {
  // TCP ignores the address.
  const auto native = to_native_address(recipient);
  return std::max<ssize_t>(0, ::sendto(descriptor_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL,
                                       reinterpret_cast<const sockaddr*>(&native), sizeof native));
}

}  // namespace cuelock
