#include "transfer/chunk_server.h"

#include <poll.h>

#include <algorithm>
#include <future>

#include "system/system_call.h"

namespace cuelock {
namespace {

/// Bounds the CPU time that a flood of connections can cost.
constexpr Duration kAcceptInterval = 2ms;
constexpr int kListenBacklog = 64;

}  // namespace

ChunkServer::ChunkServer(const PeerNetwork& network, const MediaLibrary& library,
                         RateLimiter limiter)
    : network_(network),
      library_(library),
      limiter_(limiter),
      listener_(bind_tcp_socket(network.local_address)) {
  check_system_call(::listen(listener_.get(), kListenBacklog), "listen");
  acceptor_ = std::jthread([this] { accept_connections(); });
}

void ChunkServer::accept_connections() {
  enter_background("media-server", BackgroundPriority::kLow);
  std::vector<std::future<void>> connections;
  while (!stop_.wait_for(kAcceptInterval)) {
    if (!stop_.wait_for_events(listener_.get(), POLLIN, 1h)) continue;
    sockaddr_in address{};
    socklen_t address_size = sizeof(address);
    FileDescriptor socket(::accept4(listener_.get(), reinterpret_cast<sockaddr*>(&address),
                                    &address_size, SOCK_CLOEXEC | SOCK_NONBLOCK));
    std::erase_if(connections, [](const auto& connection) {
      return connection.wait_for(0s) == std::future_status::ready;
    });
    // Other hosts cannot occupy a connection, even for the duration of a handshake.
    const bool is_peer = std::ranges::any_of(network_.peers, [&](const sockaddr_in& peer) {
      return peer.sin_addr.s_addr == address.sin_addr.s_addr;
    });
    if (!socket.is_open() || !is_peer || connections.size() == kMaxConnectionCount) continue;
    connections.push_back(
        std::async(std::launch::async, &ChunkServer::serve_connection, this, std::move(socket)));
  }
}

void ChunkServer::serve_connection(FileDescriptor socket) {
  Connection connection(std::move(socket), stop_);
  connection.set_timeout(kHandshakeTimeout);
  connection.authenticate_peer(network_.key, Connection::Side::kServer);
  ExtentBuffer buffer;
  // Every connection ends with an exception, which its future discards.
  while (true) {
    connection.set_timeout(kTransferIdleTimeout);
    const auto request = connection.receive_value<ChunkRequest>();
    connection.set_timeout(kBulkTransferTimeout);
    serve_request(connection, request, buffer);
  }
}

void ChunkServer::serve_request(Connection& connection, const ChunkRequest& request,
                                ExtentBuffer& buffer) {
  const ChunkReader* const reader = library_.find_reader(MediaVersion(request.version.value()));
  const ChunkId first{AssetId(request.asset.value()), request.first_chunk};
  const bool is_urgent = request.urgent != 0;
  if (reader == nullptr || !reader->get_layout().contains(first) || request.chunk_count == 0 ||
      request.chunk_count > (is_urgent ? 1 : kChunksPerExtent)) {
    connection.send_value(ChunkReplyHeader(0));
    return;
  }
  const Extent extent = reader->get_layout().make_extent(first, request.chunk_count);
  if (!is_urgent && !limiter_.acquire_bytes(extent.size, stop_)) return;
  const ChunkMask intact = extent.get_all_chunks() & ~reader->check_extent(extent, buffer);
  connection.send_value(ChunkReplyHeader(intact.to_ullong()));
  for (const Extent& run : extent.list_runs(intact)) {
    connection.send_bytes(
        buffer.get_bytes(extent).subspan(run.get_offset() - extent.get_offset(), run.size));
  }
}

}  // namespace cuelock
