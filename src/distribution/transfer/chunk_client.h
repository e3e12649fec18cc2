#pragma once

#include "media/chunk_reader.h"
#include "transfer/peer_network.h"
#include "transfer/secure_stream.h"

namespace cuelock {

/// Replaces damaged chunks with those of peers, over one connection. For use by one thread.
class ChunkClient {
 public:
  enum class Urgency : std::uint8_t { kBulk, kPlayback };

  /// One call asks at most this many peers. The next call continues with the following ones.
  static constexpr std::size_t kMaxAttemptCount = 4;

  ChunkClient(const PeerNetwork& network, Urgency urgency, Duration timeout, const StopSignal& stop)
      : network_(network), urgency_(urgency), timeout_(timeout), stop_(stop) {}

  /// Fetches, verifies and writes the chunks of `extent`, and keeps those that it got on failure.
  /// It does not sync them, because a restarted player verifies them again.
  [[nodiscard]] Result<> repair_extent(const ChunkReader& reader, const Extent& extent);
  /// For any thread.
  [[nodiscard]] std::int64_t get_repaired_chunk_count() const { return repaired_chunk_count_; }

 private:
  void connect_to_peer();
  /// Clears the bits of `missing` for the chunks that it writes. Throws std::system_error.
  void fetch_chunks(const ChunkReader& reader, const Extent& extent, ChunkMask& missing);

  const PeerNetwork& network_;
  const Urgency urgency_;
  const Duration timeout_;
  const StopSignal& stop_;
  /// Stays at a peer for as long as it delivers.
  std::size_t peer_index_ = 0;
  std::optional<SecureStream> stream_;
  LocalTime last_request_time_;
  std::atomic<std::int64_t> repaired_chunk_count_ = 0;
};

}  // namespace cuelock
