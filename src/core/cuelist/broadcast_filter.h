#pragma once

#include <deque>

#include "base/state_fields.h"
#include "model/operation.h"

namespace cuelock {

/// Recognises the copies of a datagram that every voter has received and submitted. Only the first
/// is subject to any other rule, so that the datagram acts as if one voter had received it.
///
/// Equal datagrams have no sequence number. Each voter's copy matches the oldest recent request
/// that this voter has not sent yet, so a command runs as often as the voter that heard most has
/// sent it.
class BroadcastFilter {
 public:
  explicit BroadcastFilter(const Rig& rig);

  /// The entries that `stamped` may copy, in log order. The first is its original.
  [[nodiscard]] std::vector<LogIndex> list_originals(const StampedRequest& stamped) const;
  [[nodiscard]] LogIndex get_last_index() const {
    return originals_.empty() ? LogIndex() : originals_.back().index;
  }
  /// For a request that is no copy, whether it was accepted or refused.
  void add_original(LogIndex index, const StampedRequest& stamped);
  /// `stamped.target_index` is the original.
  void add_copy(const StampedRequest& stamped);

 private:
  struct Original {
    LogIndex index;
    std::uint64_t datagram_hash = 0;
    ShowFrame received_frame;
    /// One bit for each voter that has sent it.
    std::uint32_t voter_mask = 0;
  };

  /// Nothing unless `stamped` is from one of `control.broadcast_addresses`.
  [[nodiscard]] static std::optional<Original> parse_request(const StampedRequest& stamped);

  std::int64_t window_frames_;
  /// By index.
  std::deque<Original> originals_;

  CUELOCK_STATE_FIELDS(window_frames_, originals_)
};

}  // namespace cuelock
