#pragma once

#include "base/hash.h"
#include "model/log.h"
#include "model/operation.h"

namespace cuelock {

/// A request as a voter holds and forwards it. The thread that parsed it does the encoding, while
/// the request is in its cache.
struct EncodedRequest {
  /// `request` must have passed validate_request.
  explicit EncodedRequest(const Request& request);

  std::string bytes;
  WideHash id_hash;
  std::uint64_t console_hash;
  std::uint64_t fingerprint;
  /// A cue log of format 3 has no group names.
  std::uint64_t expanded_fingerprint;
  bool fires_cue;
  bool is_panic;
  bool changes_performance;
  bool sets_levels;
  /// With `sets_levels`, the voter assigns the StampedRequest::level_time.
  ShowTime level_time;
  /// The work of logging the request: its actions or its size in units of 128 bytes, and at
  /// least 1.
  std::size_t cost;

  [[nodiscard]] bool has_fingerprint(std::uint64_t logged) const {
    return logged == fingerprint || logged == expanded_fingerprint;
  }
  [[nodiscard]] Request to_request() const;
};

[[nodiscard]] Request decode_request_bytes(std::string_view bytes);

/// For spilled request records, which no other build reads.
[[nodiscard]] std::string encode_reply(const Reply& reply);
[[nodiscard]] Reply decode_reply(std::string_view bytes);

[[nodiscard]] LogEntry encode_entry(Term term, const Operation& operation);

/// Whether the timeline reads `entry`. It does not decode it, which for a part of a show is slow.
[[nodiscard]] bool affects_timeline(const LogEntry& entry);

/// Entries come only from `encode_entry`, through authenticated datagrams and checksummed records,
/// so a malformed one violates an invariant.
[[nodiscard]] Operation decode_entry(const LogEntry& entry);

}  // namespace cuelock
