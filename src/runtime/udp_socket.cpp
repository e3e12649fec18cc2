#include "runtime/udp_socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::size_t kBatchSize = 8;
constexpr std::size_t kMaxUdpPayloadBytes = 65507;
constexpr std::size_t kSocketBufferBytes = 8U << 20U;

/// The size of the datagrams that the kernel has coalesced into `packet`.
std::size_t get_segment_size(mmsghdr& packet) {
  for (auto* control = CMSG_FIRSTHDR(&packet.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&packet.msg_hdr, control)) {
    if (control->cmsg_level != SOL_UDP || control->cmsg_type != UDP_GRO) continue;
    int segment_size = 0;
    std::memcpy(&segment_size, CMSG_DATA(control), sizeof segment_size);
    return segment_size;
  }
  return packet.msg_len;
}

}  // namespace

struct UdpSocket::ReceiveBuffers {
  struct Descriptor {
    iovec vector;
    alignas(cmsghdr) std::array<char, kTimestampControlBytes + CMSG_SPACE(sizeof(int))> control;
  };
  std::array<mmsghdr, kBatchSize> packets;
  std::array<Descriptor, kBatchSize> descriptors;
  std::array<std::array<char, kMaxUdpPayloadBytes>, kBatchSize> payloads;
};

UdpSocket::UdpSocket(const sockaddr_in& address, std::size_t segment_bytes)
    : socket_(check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                "socket")),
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
  std::array<char, INET_ADDRSTRLEN> host{};
  const auto operation = fmt::format(
      "cannot bind UDP {}:{}", ::inet_ntop(AF_INET, &address.sin_addr, host.data(), host.size()),
      ntohs(address.sin_port));
  check_system_call(
      ::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
      operation);
}

UdpSocket::~UdpSocket() = default;

bool UdpSocket::set_option(int level, int name, std::size_t value) {
  const auto integer = static_cast<int>(value);
  return ::setsockopt(socket_.get(), level, name, &integer, sizeof integer) == 0;
}

void UdpSocket::send_train(const sockaddr_in& address, std::string_view train) {
  while (!train.empty()) {
    const auto packet = train.substr(0, max_packet_bytes_);
    train.remove_prefix(packet.size());
    const auto result = ::sendto(socket_.get(), packet.data(), packet.size(), 0,
                                 reinterpret_cast<const sockaddr*>(&address), sizeof address);
    // The kernel refuses to segment for a device without checksum offload or with a smaller MTU.
    if (result < 0 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
      set_option(SOL_UDP, UDP_SEGMENT, 0);
      max_packet_bytes_ = segment_bytes_;
    }
  }
}

bool UdpSocket::receive_batch(const DatagramHandler& handler) {
  auto& [packets, descriptors, payloads] = *buffers_;
  for (std::size_t index = 0; index < kBatchSize; ++index) {
    auto& [vector, control] = descriptors[index];
    vector = {payloads[index].data(), payloads[index].size()};
    packets[index] = {{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()}};
  }
  const int packet_count = ::recvmmsg(socket_.get(), packets.data(), kBatchSize, 0, nullptr);

  for (int index = 0; index < packet_count; ++index) {
    auto& packet = packets[index];
    last_arrival_ = get_arrival_time(packet.msg_hdr, last_arrival_);
    const std::string_view bytes(payloads[index].data(), packet.msg_len);
    const auto segment_size = get_segment_size(packet);
    for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      handler(bytes.substr(offset, segment_size), last_arrival_);
    }
  }
  return packet_count == kBatchSize;
}

}  // namespace cuelock
