#pragma once

#include <map>

#include "model/node.h"

namespace cuelock {

/// Lets a leader log the requests of each voter in the order in which that voter received them.
class ReorderBuffer {
 public:
  explicit ReorderBuffer(const NodeContext& context) : context_(context) {}

  /// Returns true, and keeps a copy, if the predecessor of `requests` is not complete.
  [[nodiscard]] bool hold_if_early(const ForwardedRequests& requests);
  /// Records that the log has all of `requests`. Returns the held ones that may now follow.
  [[nodiscard]] std::vector<ForwardedRequests> complete_requests(const ForwardedRequests& requests);

 private:
  struct HeldRequests {
    ForwardedRequests requests;
    /// By then the sender has answered them `unconfirmed`.
    LocalTime deadline;
  };

  struct Sender {
    std::int64_t completed_sequence = 0;
    /// By `predecessor_sequence`.
    std::map<std::int64_t, HeldRequests> held;
  };

  const NodeContext& context_;
  std::map<Incarnation, Sender> senders_;
};

}  // namespace cuelock
