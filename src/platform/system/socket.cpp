#include "system/socket.h"

#include <array>

#include "system/address.h"
#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {

FileDescriptor open_socket(int type) {
  return FileDescriptor(
      check_system_call(::socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
}

void set_socket_option(int socket, int level, int name, int value) {
  check_system_call(::setsockopt(socket, level, name, &value, sizeof value), "setsockopt");
}

void enlarge_receive_buffer(int socket) {
  for (const int name : {SO_RCVBUF, SO_RCVBUFFORCE})
    ::setsockopt(socket, SOL_SOCKET, name, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
}

void enlarge_send_buffer(int socket, int byte_count) {
  for (const int name : {SO_SNDBUF, SO_SNDBUFFORCE})
    ::setsockopt(socket, SOL_SOCKET, name, &byte_count, sizeof byte_count);
}

void bind_socket(int socket, const sockaddr_in& address) {
  const std::string operation = "cannot bind " + format_address(address);
  set_socket_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
  check_system_call(::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    operation);
}

ssize_t receive_with_timestamp(int socket, std::span<char> buffer, LocalTime& last_arrival,
                               sockaddr_in* sender) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<char, kTimestampControlBytes> control{};
  msghdr message{.msg_name = sender,
                 .msg_namelen = sizeof(sockaddr_in),
                 .msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const auto byte_count = ::recvmsg(socket, &message, MSG_DONTWAIT);
  if (byte_count > 0) last_arrival = get_arrival_time(message, last_arrival);
  return byte_count;
}

}  // namespace cuelock
