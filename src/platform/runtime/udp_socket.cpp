#include "runtime/udp_socket.h"

#include <linux/errqueue.h>
#include <netinet/udp.h>
#include <spdlog/spdlog.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "system/address.h"
#include "system/clock.h"
#include "system/socket.h"

namespace cuelock {
namespace {

constexpr std::size_t kPacketsPerReceive = 8;
constexpr std::size_t kMaxUdpPayloadBytes = 65507;
constexpr Duration kSendWarningInterval = 10s;

}  // namespace

struct UdpSocket::ReceiveBuffers {
  struct Descriptor {
    iovec vector;
    LocalTime arrival;
    alignas(cmsghdr) std::array<char, kTimestampControlBytes + CMSG_SPACE(sizeof(int))> control;
  };
  std::array<mmsghdr, kPacketsPerReceive> packets;
  std::array<Descriptor, kPacketsPerReceive> descriptors;
  std::array<std::array<char, kMaxUdpPayloadBytes>, kPacketsPerReceive> payloads;
};

UdpSocket::UdpSocket(const sockaddr_in& address, std::size_t segment_bytes)
    : socket_(open_socket(SOCK_DGRAM)),
      segment_bytes_(segment_bytes),
      buffers_(std::make_unique_for_overwrite<ReceiveBuffers>()),
      last_arrival_(read_monotonic_clock()) {
  enable_receive_timestamps(socket_.get());
  set_option(SOL_UDP, UDP_GRO, 1);
  set_segmentation(true);
  enlarge_receive_buffer(socket_.get());
  enlarge_send_buffer(socket_.get(), kSendBufferBytes);
  bind_socket(socket_.get(), address);
}

UdpSocket::~UdpSocket() = default;

bool UdpSocket::set_option(int level, int name, std::size_t value) {
  const auto integer = static_cast<int>(value);
  return ::setsockopt(socket_.get(), level, name, &integer, sizeof integer) == 0;
}

void UdpSocket::set_segmentation(bool is_enabled) {
  is_enabled = set_option(SOL_UDP, UDP_SEGMENT, is_enabled ? segment_bytes_ : 0) && is_enabled;
  max_packet_bytes_ = segment_bytes_ * (is_enabled ? kMaxUdpPayloadBytes / segment_bytes_ : 1);
}

int UdpSocket::send_packet(const sockaddr_in& address, std::string_view packet) {
  const auto result = ::sendto(socket_.get(), packet.data(), packet.size(), 0,
                               reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return result < 0 ? errno : 0;
}

void UdpSocket::send_batch(const sockaddr_in& address, std::string_view batch) {
  if (!is_resolved(address)) return;
  for (std::size_t offset = 0; offset < batch.size(); offset += max_packet_bytes_) {
    const int error = send_packet(address, batch.substr(offset, max_packet_bytes_));
    if (error == 0) continue;
    // The kernel refuses to segment for a device without checksum offload or with a smaller MTU.
    if (max_packet_bytes_ > segment_bytes_ &&
        (error == EIO || error == EINVAL || error == EMSGSIZE)) {
      set_segmentation(false);
      if (send_packet(address, batch.substr(offset, max_packet_bytes_)) == 0) {
        spdlog::warn("UDP segmentation offload to {} failed: {}; sending single datagrams",
                     format_address(address), std::generic_category().message(error));
        continue;
      }
      // The cause is another one, such as a blackhole route.
      set_segmentation(true);
    }
    report_send_error(address, error);
  }
}

void UdpSocket::report_send_error(const sockaddr_in& address, int error) {
  // `take_refused_address` reports this one, which concerns an earlier datagram.
  if (error == ECONNREFUSED) return;
  ++dropped_packet_count_;
  const LocalTime now = read_monotonic_clock();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kSendWarningInterval;
  spdlog::warn("cannot send to {}: {}; dropped_packet_count={}", format_address(address),
               error == EAGAIN ? "the send buffer is full" : std::generic_category().message(error),
               dropped_packet_count_);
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
  receive_packets();
  while (next_packet_index_ < packet_count_) deliver_packet(handler);
  return may_have_more_packets();
}

void UdpSocket::receive_packets() {
  auto& [packets, descriptors, payloads] = *buffers_;
  for (std::size_t index = 0; index < kPacketsPerReceive; ++index) {
    auto& [vector, arrival, control] = descriptors[index];
    vector = {payloads[index].data(), payloads[index].size()};
    packets[index] = {{.msg_iov = &vector,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = control.size()}};
  }
  packet_count_ =
      std::max(::recvmmsg(socket_.get(), packets.data(), kPacketsPerReceive, 0, nullptr), 0);
  next_packet_index_ = 0;
  for (std::size_t index = 0; index < packet_count_; ++index) {
    last_arrival_ = get_arrival_time(packets[index].msg_hdr, last_arrival_);
    descriptors[index].arrival = last_arrival_;
  }
}

LocalTime UdpSocket::get_next_arrival() const {
  return next_packet_index_ < packet_count_ ? buffers_->descriptors[next_packet_index_].arrival
                                            : kDistantFuture;
}

void UdpSocket::deliver_packet(const DatagramHandler& handler) {
  const auto index = next_packet_index_++;
  const auto& packet = buffers_->packets[index];
  const std::string_view bytes(buffers_->payloads[index].data(), packet.msg_len);
  // The kernel may have coalesced datagrams of this size.
  const std::size_t segment_size =
      find_control_value<unsigned>(packet.msg_hdr, SOL_UDP, UDP_GRO).value_or(packet.msg_len);
  for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size)
    handler(bytes.substr(offset, segment_size), buffers_->descriptors[index].arrival);
}

bool UdpSocket::may_have_more_packets() const {
  return packet_count_ == kPacketsPerReceive;
}

}  // namespace cuelock
