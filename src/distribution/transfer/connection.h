#pragma once

// TCP for media repair and maintenance; docs/internals/media-transfer.md has the repair protocol.

#include <netinet/in.h>

#include <boost/endian/arithmetic.hpp>

#include "config/cluster_config.h"
#include "system/address.h"
#include "system/notifier.h"
#include "transfer/receive_window.h"

namespace cuelock {

inline constexpr Duration kHandshakeTimeout = 2s;
/// A server closes a connection after this long without a request.
inline constexpr Duration kTransferIdleTimeout = 5s;
/// For one extent, including the wait for the server's rate limit.
inline constexpr Duration kBulkTransferTimeout = 10s;

struct ChunkRequest {
  boost::endian::little_uint64_t version{};
  boost::endian::little_uint32_t asset{};
  boost::endian::little_uint64_t first_chunk{};
  std::uint8_t chunk_count = 0;
  /// 1 if playback waits for the chunk. Such a request has one chunk and is not rate-limited.
  std::uint8_t urgent = 0;
};

/// A reply is the ChunkMask of the chunks that the server has verified, then a message per run.
using ChunkReplyHeader = boost::endian::little_uint64_t;

/// A nonblocking TCP socket that is bound to `address`. Throws std::system_error.
[[nodiscard]] FileDescriptor bind_tcp_socket(const sockaddr_in& address);

/// Blocking operations on a TCP socket. They throw std::system_error on any failure, including the
/// deadline, a stop request and the end of the stream.
class Connection {
 public:
  enum class Side : std::uint8_t { kClient, kServer };

  Connection(FileDescriptor socket, const StopSignal& stop);

  /// Sets one deadline for all following operations.
  void set_timeout(Duration timeout);

  void send_bytes(std::span<const char> bytes);
  void receive_bytes(std::span<char> bytes);
  /// The same, but the sender cannot build a queue in the network.
  void receive_bulk(std::span<char> bytes);

  template <typename Value>
  void send_value(const Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    send_bytes({reinterpret_cast<const char*>(&value), sizeof(value)});
  }
  template <typename Value>
  [[nodiscard]] Value receive_value() {
    Value value{};
    receive_bytes({reinterpret_cast<char*>(&value), sizeof(value)});
    return value;
  }

 private:
  void wait_for_events(std::int16_t events) const;

  FileDescriptor socket_;
  const StopSignal& stop_;
  LocalTime deadline_;
  ReceiveWindow window_;
};

/// Connects on whichever network answers first, from this host's address on that network in
/// `sources`. If that is empty, the kernel chooses the address. Throws std::system_error.
[[nodiscard]] Connection open_connection(const HostAddresses& sources,
                                         const HostAddresses& destinations, Duration timeout,
                                         const StopSignal& stop);

}  // namespace cuelock
