#pragma once

#include <map>

#include "model/message.h"

namespace cuelock {

/// Lets a leader log the requests of each voter in the order in which that voter received them.
class ReorderBuffer {
 public:
  /// Returns true, and keeps a copy, if the predecessor of `requests` is not complete.
  [[nodiscard]] bool hold_if_early(const ForwardedRequests& requests);
  /// Records that the log has all of `requests`. Returns the held ones that may now follow.
  [[nodiscard]] std::vector<ForwardedRequests> complete_requests(const ForwardedRequests& requests);

 private:
  struct Sender {
    std::int64_t completed_sequence = 0;
    /// By `predecessor_sequence`.
    std::map<std::int64_t, ForwardedRequests> held;
  };

  std::map<Incarnation, Sender> senders_;
};

}  // namespace cuelock
