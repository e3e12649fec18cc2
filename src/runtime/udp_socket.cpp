#include "runtime/udp_socket.h"

#include <linux/errqueue.h>
#include <netinet/udp.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "system/clock.h"
#include "system/socket.h"

namespace cuelock {
namespace {

constexpr std::size_t kPacketsPerReceive = 8;
constexpr std::size_t kMaxUdpPayloadBytes = 65507;
constexpr std::size_t kSocketBufferBytes = 8U << 20U;

}  // namespace

struct UdpSocket::ReceiveBuffers {
  struct Descriptor {
    iovec vector;
    alignas(cmsghdr) std::array<char, kTimestampControlBytes + CMSG_SPACE(sizeof(int))> control;
  };
  std::array<mmsghdr, kPacketsPerReceive> packets;
  std::array<Descriptor, kPacketsPerReceive> descriptors;
  std::array<std::array<char, kMaxUdpPayloadBytes>, kPacketsPerReceive> payloads;
};

UdpSocket::UdpSocket(const sockaddr_in& address, std::size_t segment_bytes)
    : socket_(open_socket(SOCK_DGRAM)),
      segment_bytes_(segment_bytes),
      max_packet_bytes_(kMaxUdpPayloadBytes / segment_bytes * segment_bytes),
      buffers_(std::make_unique_for_overwrite<ReceiveBuffers>()),
      last_arrival_(read_monotonic_clock()) {
  enable_receive_timestamps(socket_.get());
  set_option(SOL_UDP, UDP_GRO, 1);
  if (!set_option(SOL_UDP, UDP_SEGMENT, segment_bytes)) max_packet_bytes_ = segment_bytes;
  // The first two are capped by net.core.rmem_max and wmem_max; the others need CAP_NET_ADMIN.
  for (const int name : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_option(SOL_SOCKET, name, kSocketBufferBytes);
  }
  bind_socket(socket_.get(), address);
}

UdpSocket::~UdpSocket() = default;

bool UdpSocket::set_option(int level, int name, std::size_t value) {
  const auto integer = static_cast<int>(value);
  return ::setsockopt(socket_.get(), level, name, &integer, sizeof integer) == 0;
}

void UdpSocket::send_batch(const sockaddr_in& address, std::string_view batch) {
  while (!batch.empty()) {
    const auto packet = batch.substr(0, max_packet_bytes_);
    batch.remove_prefix(packet.size());
    const auto result = ::sendto(socket_.get(), packet.data(), packet.size(), 0,
                                 reinterpret_cast<const sockaddr*>(&address), sizeof address);
    // The kernel refuses to segment for a device without checksum offload or with a smaller MTU.
    if (result < 0 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
      set_option(SOL_UDP, UDP_SEGMENT, 0);
      max_packet_bytes_ = segment_bytes_;
    }
  }
}

void UdpSocket::enable_error_queue() {
  set_option(SOL_IP, IP_RECVERR, 1);
}

std::optional<sockaddr_in> UdpSocket::take_refused_address() {
  sockaddr_in address{};
  alignas(cmsghdr) std::array<char, kTimestampControlBytes +
                                        CMSG_SPACE(sizeof(sock_extended_err) + sizeof address)>
      control{};
  msghdr packet{.msg_name = &address,
                .msg_namelen = sizeof address,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  if (::recvmsg(socket_.get(), &packet, MSG_ERRQUEUE) < 0) {
    ::recv(socket_.get(), nullptr, 0, 0);  // Clears an error for which the queue had no space.
    return std::nullopt;
  }
  const auto error = find_control_value<sock_extended_err>(packet, SOL_IP, IP_RECVERR);
  return error && error->ee_errno == ECONNREFUSED ? std::optional(address) : std::nullopt;
}

bool UdpSocket::receive_datagrams(const DatagramHandler& handler) {
  auto& [packets, descriptors, payloads] = *buffers_;
  for (std::size_t index = 0; index < kPacketsPerReceive; ++index) {
    auto& [vector, control] = descriptors[index];
    vector = {payloads[index].data(), payloads[index].size()};
    packets[index] = {{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()}};
  }
  const int packet_count =
      ::recvmmsg(socket_.get(), packets.data(), kPacketsPerReceive, 0, nullptr);

  for (int index = 0; index < packet_count; ++index) {
    auto& packet = packets[index];
    last_arrival_ = get_arrival_time(packet.msg_hdr, last_arrival_);
    const std::string_view bytes(payloads[index].data(), packet.msg_len);
    // The kernel may have coalesced datagrams of this size.
    const std::size_t segment_size =
        find_control_value<unsigned>(packet.msg_hdr, SOL_UDP, UDP_GRO).value_or(packet.msg_len);
    for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      handler(bytes.substr(offset, segment_size), last_arrival_);
    }
  }
  return packet_count == kPacketsPerReceive;
}

}  // namespace cuelock
