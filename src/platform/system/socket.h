#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>
#include <span>

#include "base/time.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// Holds the datagrams that arrive while a node stalls.
inline constexpr int kReceiveBufferBytes = 8 << 20;

/// Without CAP_NET_ADMIN, net.core.rmem_max limits the result; preflight checks that setting.
void enlarge_receive_buffer(int socket);
/// The same, with net.core.wmem_max.
void enlarge_send_buffer(int socket, int byte_count);

// These three throw std::system_error.

/// A non-blocking IPv4 socket. `type` is SOCK_DGRAM or SOCK_STREAM.
[[nodiscard]] FileDescriptor open_socket(int type);
void set_socket_option(int socket, int level, int name, int value);
/// Also binds the address of an interface that is down, which works once that is up.
void bind_socket(int socket, const sockaddr_in& address);

/// recvmsg(2) without blocking. If it returns bytes, it advances `last_arrival` to their kernel
/// timestamp. `sender` may be null.
ssize_t receive_with_timestamp(int socket, std::span<char> buffer, LocalTime& last_arrival,
                               sockaddr_in* sender = nullptr);

/// The ancillary data of `packet` that has `level` and `type`.
template <typename Value>
std::optional<Value> find_control_value(msghdr packet, int level, int type) {
  for (auto* control = CMSG_FIRSTHDR(&packet); control != nullptr;
       control = CMSG_NXTHDR(&packet, control)) {
    if (control->cmsg_level != level || control->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(control), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace cuelock
