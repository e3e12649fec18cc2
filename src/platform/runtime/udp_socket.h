#pragma once

#include <netinet/in.h>

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/time.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// A non-blocking UDP socket that moves many datagrams per system call. With segmentation offload
/// the kernel handles a whole batch as one packet.
class UdpSocket {
 public:
  using DatagramHandler = std::function<void(std::string_view datagram, LocalTime arrival)>;

  /// Only a limit. Datagrams to dead hosts count against it while they wait for ARP, and a full
  /// buffer refuses those to live hosts too.
  static constexpr std::int64_t kSendBufferBytes = 256 << 20;

  /// Throws std::system_error if `address` cannot be bound.
  UdpSocket(const sockaddr_in& address, std::size_t segment_bytes);
  ~UdpSocket();

  /// `batch` is consecutive datagrams, of which all but the last have `segment_bytes`. One that the
  /// kernel refuses is dropped, as the network may drop any other, and logged.
  void send_batch(const sockaddr_in& address, std::string_view batch);
  /// Handles the datagrams of one system call. Returns false if that has emptied the socket.
  bool receive_datagrams(const DatagramHandler& handler);

  // The steps of that, for merging several sockets.

  /// Makes one system call. Requires that no packet is buffered.
  void receive_packets();
  /// Of the first buffered packet; kDistantFuture without one.
  [[nodiscard]] LocalTime get_next_arrival() const;
  /// Removes that packet, and handles its datagrams.
  void deliver_packet(const DatagramHandler& handler);
  /// Whether the last system call may have left packets in the kernel.
  [[nodiscard]] bool may_have_more_packets() const;

  /// Makes the kernel queue ICMP errors. Each also fails one later send, so use a separate socket.
  void enable_error_queue();
  /// Removes the next queued error. Returns its destination if that port was closed.
  std::optional<sockaddr_in> take_refused_address();

  [[nodiscard]] LocalTime get_last_arrival() const { return last_arrival_; }

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

 private:
  struct ReceiveBuffers;

  bool set_option(int level, int name, std::size_t value);
  /// Returns errno, or 0.
  int send_packet(const sockaddr_in& address, std::string_view packet);
  void set_segmentation(bool is_enabled);
  void report_send_error(const sockaddr_in& address, int error);

  FileDescriptor socket_;
  std::size_t segment_bytes_;
  std::size_t max_packet_bytes_ = 0;
  std::unique_ptr<ReceiveBuffers> buffers_;
  std::size_t packet_count_ = 0;
  std::size_t next_packet_index_ = 0;
  LocalTime last_arrival_;
  LocalTime next_warning_time_ = kDistantPast;
  std::int64_t dropped_packet_count_ = 0;
};

}  // namespace cuelock
