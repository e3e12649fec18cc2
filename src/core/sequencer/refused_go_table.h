#pragma once

#include <map>

#include "base/state_fields.h"
#include "model/message.h"
#include "model/operation.h"

namespace cuelock {

/// By list, the last refused request that would have moved the playhead. The sender of a request
/// that was in transit at that refusal has assumed that the playhead would move.
class RefusedGoTable {
 public:
  /// The entry at `index` refuses `stamped`, and the leader appended it in `frame`.
  void add_refusal(const StampedRequest& stamped, LogIndex index, ShowFrame frame);
  /// `stamped` was queued behind the refusal at `stamped.target_index`. Its lists inherit that
  /// refusal's interval, so that a stream of commands cannot extend it.
  void add_dependent(const StampedRequest& stamped);
  /// The index of the refusal behind which `stamped`, a request of `source`, was queued.
  [[nodiscard]] std::optional<LogIndex> find_refusal(const StampedRequest& stamped,
                                                     const ForwardedRequests& source) const;

 private:
  struct RefusedGo {
    LogIndex refusal_index;
    ShowFrame received_frame;
    ShowFrame refusal_frame;
    /// By `forward_id`, the index of each voter's last refusal in this interval.
    std::map<std::uint64_t, LogIndex> voter_refusals;
  };

  void add_to_lists(const StampedRequest& stamped, const RefusedGo& refused);

  std::map<std::string, RefusedGo> refused_gos_;

  CUELOCK_STATE_FIELDS(refused_gos_)
};

}  // namespace cuelock
