#include "transfer/chunk_server.h"

#include <algorithm>

namespace cuelock {

ChunkServer::ChunkServer(const PeerNetwork& network, const MediaLibrary& library,
                         RateLimiter limiter)
    : network_(network),
      library_(library),
      limiter_(limiter),
      acceptor_("media-server", network.local_address, std::bind_front(&ChunkServer::is_peer, this),
                std::bind_front(&ChunkServer::serve_connection, this)) {}

bool ChunkServer::is_peer(in_addr source) const {
  return std::ranges::any_of(network_.peers, [&](NodeId peer) {
    return network_.resolver.get_address(peer).sin_addr.s_addr == source.s_addr;
  });
}

void ChunkServer::serve_connection(Connection connection, const StopSignal& stop,
                                   std::atomic<bool>& is_authenticated) {
  connection.set_timeout(kHandshakeTimeout);
  connection.authenticate_peer(network_.key, Connection::Side::kServer);
  is_authenticated = true;
  ExtentBuffer buffer;
  // Every connection ends with an exception.
  while (true) {
    connection.set_timeout(kTransferIdleTimeout);
    const auto request = connection.receive_value<ChunkRequest>();
    connection.set_timeout(kBulkTransferTimeout);
    serve_request(connection, request, buffer, stop);
  }
}

void ChunkServer::serve_request(Connection& connection, const ChunkRequest& request,
                                ExtentBuffer& buffer, const StopSignal& stop) {
  const ChunkReader* const reader = library_.find_reader(MediaVersion(request.version.value()));
  const ChunkId first{AssetId(request.asset.value()), request.first_chunk};
  const bool is_urgent = request.urgent != 0;
  if (reader == nullptr || !reader->get_layout().contains(first) || request.chunk_count == 0 ||
      request.chunk_count > (is_urgent ? 1 : kChunksPerExtent)) {
    connection.send_value(ChunkReplyHeader(0));
    return;
  }
  const Extent extent = reader->get_layout().make_extent(first, request.chunk_count);
  if (!is_urgent && !limiter_.acquire_bytes(extent.size, stop)) return;
  const ChunkMask intact = extent.get_all_chunks() & ~reader->check_extent(extent, buffer);
  connection.send_value(ChunkReplyHeader(intact.to_ullong()));
  for (const Extent& run : extent.list_runs(intact)) {
    connection.send_bytes(
        buffer.get_bytes(extent).subspan(run.get_offset() - extent.get_offset(), run.size));
  }
}

}  // namespace cuelock
