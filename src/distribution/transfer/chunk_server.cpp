#include "transfer/chunk_server.h"

#include <algorithm>

namespace cuelock {

ChunkServer::ChunkServer(const PeerNetwork& network, const MediaLibrary& library,
                         RateLimiter limiter)
    : network_(network), library_(library), limiter_(limiter) {
  for (const sockaddr_in& address : network.local_addresses) {
    if (!is_resolved(address)) continue;
    acceptors_.emplace_back("media-server", address, std::bind_front(&ChunkServer::is_peer, this),
                            std::bind_front(&ChunkServer::serve_connection, this));
  }
}

bool ChunkServer::is_peer(in_addr source) const {
  return std::ranges::any_of(network_.peers, [&](NodeId peer) {
    return std::ranges::any_of(network_.resolver.get_addresses(peer), [&](const auto& address) {
      return address.sin_addr.s_addr == source.s_addr;
    });
  });
}

void ChunkServer::serve_connection(Connection connection, const StopSignal& stop,
                                   std::atomic<bool>& is_authenticated) {
  SecureStream stream(std::move(connection), network_.key, Connection::Side::kServer,
                      kHandshakeTimeout);
  stream.send_message({});
  auto request = stream.receive_value<ChunkRequest>();
  is_authenticated = true;
  ExtentBuffer buffer;
  // Every connection ends with an exception.
  while (true) {
    stream.set_timeout(kBulkTransferTimeout);
    serve_request(stream, request, buffer, stop);
    stream.set_timeout(kTransferIdleTimeout);
    request = stream.receive_value<ChunkRequest>();
  }
}

void ChunkServer::serve_request(SecureStream& stream, const ChunkRequest& request,
                                ExtentBuffer& buffer, const StopSignal& stop) {
  const ChunkReader* const reader = library_.find_reader(MediaVersion(request.version.value()));
  const ChunkId first{AssetId(request.asset.value()), request.first_chunk};
  const bool is_urgent = request.urgent != 0;
  if (reader == nullptr || !reader->get_layout().contains(first) || request.chunk_count == 0 ||
      request.chunk_count > (is_urgent ? 1 : kChunksPerExtent)) {
    stream.send_value(ChunkReplyHeader(0));
    return;
  }
  const Extent extent = reader->get_layout().make_extent(first, request.chunk_count);
  if (!is_urgent && !limiter_.acquire_bytes(extent.size, stop)) return;
  const ChunkMask intact = extent.get_all_chunks() & ~reader->check_extent(extent, buffer);
  stream.send_value(ChunkReplyHeader(intact.to_ullong()));
  for (const Extent& run : extent.list_runs(intact)) {
    stream.send_message(
        {&buffer.get_bytes(extent)[run.get_offset() - extent.get_offset()], run.size});
  }
}

}  // namespace cuelock
