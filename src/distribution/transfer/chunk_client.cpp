#include "transfer/chunk_client.h"

#include "system/clock.h"

namespace cuelock {

Result<> ChunkClient::repair_extent(const ChunkReader& reader, const Extent& extent) {
  const auto describe_failure = [&](const std::string& cause) {
    return make_error("cannot repair {}, chunk {}: {}",
                      reader.get_path(extent.first.asset).string(), extent.first.index, cause);
  };
  if (std::array<Digest, 1> digests{}; !reader.get_table().read_digests(extent.first, digests)) {
    return describe_failure(reader.get_table().describe_damage(extent.first));
  }
  ChunkMask missing = extent.get_all_chunks();
  std::string cause = "no peer that was asked has an intact copy";
  for (std::size_t attempt = 0; attempt < std::min(kMaxAttemptCount, network_.peers.size());
       ++attempt) {
    try {
      connect_to_peer();
      fetch_chunks(reader, extent, missing);
      if (missing.none()) return {};
    } catch (const std::system_error& error) {
      cause = error.what();
    }
    stream_.reset();
    peer_index_ = (peer_index_ + 1) % network_.peers.size();
  }
  return describe_failure(cause);
}

void ChunkClient::connect_to_peer() {
  const LocalTime now = read_monotonic_clock();
  const Duration idle_time = now - std::exchange(last_request_time_, now);
  if (stream_ && idle_time < kTransferIdleTimeout / 2) return;
  const HostAddresses peer = network_.resolver.get_addresses(network_.peers[peer_index_]);
  const Duration timeout = std::min(timeout_, kHandshakeTimeout);
  stream_.emplace(open_connection(network_.local_addresses, peer, timeout, stop_), network_.key,
                  Connection::Side::kClient, timeout);
  // The server proves its key.
  std::ignore = stream_->receive_message(0);
}

void ChunkClient::fetch_chunks(const ChunkReader& reader, const Extent& extent,
                               ChunkMask& missing) {
  stream_->set_timeout(timeout_);
  stream_->send_value(
      ChunkRequest{.version = reader.get_version().value,
                   .asset = static_cast<std::uint32_t>(extent.first.asset.value),
                   .first_chunk = extent.first.index,
                   .chunk_count = static_cast<std::uint8_t>(extent.count_chunks()),
                   .urgent = static_cast<std::uint8_t>(urgency_ == Urgency::kPlayback)});
  const ChunkMask available(stream_->receive_value<ChunkReplyHeader>().value());
  for (const Extent& run : extent.list_runs(available)) {
    const std::string bytes = stream_->receive_message(run.size);
    if (reader.get_table().find_damage(run, bytes).any()) {
      throw std::system_error(EBADMSG, std::generic_category(),
                              "a received chunk does not match the manifest");
    }
    const auto file = create_media_file(reader.get_path(run.first.asset));
    write_at(file, run.get_offset(), bytes);
    if (urgency_ == Urgency::kBulk) flush_extent(file, run);
    const ChunkMask written = run.get_all_chunks() << (run.first.index - extent.first.index);
    repaired_chunk_count_ += static_cast<std::int64_t>((missing & written).count());
    missing &= ~written;
  }
}

}  // namespace cuelock
